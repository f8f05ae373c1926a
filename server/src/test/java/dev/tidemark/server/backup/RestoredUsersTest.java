package dev.tidemark.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoredUsersTest {
    private static final UserDefinition INITIAL = GatewayOptions.DEFAULT_USER.withSettings(Map.of("app.a", "1"));
    private static final UserDefinition DEPUTY =
            new UserDefinition("deputy", UserDefinition.Role.ADMINISTRATOR, "verifier", Map.of(), 1, true, false);

    @Test
    void combinesTheAttributesOfTheFirstAdministrator() {
        UserDefinition demoted = INITIAL.withRole(UserDefinition.Role.READ_ONLY);
        Map<String, UserDefinition> demotion = Map.of("tidemark", demoted, "deputy", DEPUTY);
        Map<String, UserDefinition> newPassword =
                Map.of("tidemark", GatewayOptions.DEFAULT_USER.withPassword("changed"));
        assertThat(mergeUsers(demotion, newPassword, true))
                .isEqualTo(mergeUsers(newPassword, demotion, true))
                .containsEntry("tidemark", demoted.withPassword("changed"));
    }

    @Test
    void needsAnAdministratorWithAPasswordOnlyOnASecureCluster() {
        Map<String, UserDefinition> saved = Map.of("deputy", DEPUTY.withPassword(null));
        assertThat(mergeUsers(saved, Map.of(), false)).isEqualTo(saved);
        assertThatThrownBy(() -> mergeUsers(saved, Map.of(), true)).hasMessageContaining("no administrator");
    }

    @Test
    void unconfirmedInitialPasswordIsValidOnlyIfNoOtherAdministratorHasOne() {
        UserDefinition first =
                new UserDefinition("tidemark", UserDefinition.Role.ADMINISTRATOR, null, Map.of(), 0, false, false);
        UserDefinition second =
                new UserDefinition("deputy", UserDefinition.Role.ADMINISTRATOR, "verifier", Map.of(), 0, false, false);
        assertThat(mergeUsers(Map.of("tidemark", first, "deputy", second), Map.of(), true))
                .containsEntry("tidemark", first.withPassword(null));
        for (UserDefinition other :
                List.of(second.withRole(UserDefinition.Role.READ_WRITE), second.withPassword(null), DEPUTY)) {
            assertThat(mergeUsers(Map.of("tidemark", first, "deputy", other), Map.of(), true))
                    .containsEntry("tidemark", first.withInitialPassword());
        }
    }

    @Test
    void doesNotRestoreTheInitialPassword() {
        Map<String, UserDefinition> current = Map.of("tidemark", INITIAL);
        for (Map<String, UserDefinition> saved : List.of(
                Map.of("tidemark", INITIAL.withPassword("changed")),
                Map.of("tidemark", INITIAL.withPassword(null), "deputy", DEPUTY),
                Map.of("deputy", DEPUTY))) {
            assertThat(mergeUsers(saved, current, true)).isEqualTo(saved);
        }
    }

    @Test
    void keepsWhatTheNewClusterHasDefined() {
        Map<String, UserDefinition> current = Map.of("tidemark", INITIAL, "deputy", DEPUTY);
        assertThat(mergeUsers(Map.of(), current, true)).isEqualTo(current);
        assertThat(mergeUsers(
                        Map.of("tidemark", GatewayOptions.DEFAULT_USER, "deputy", DEPUTY.withPassword("old")),
                        current,
                        true))
                .isEqualTo(current);
    }

    @Test
    void keepsTheNoLoginAndMembershipsOfTheFirstAdministratorThatTheNewClusterHasOnlyStored() {
        Privileges saved = Privileges.NONE.withLogin("tidemark", false).withMembership("tidemark", "deputy", true);
        Catalog current = Catalog.INITIAL.withUsersAndSettings(Map.of("tidemark", INITIAL), Map.of());

        assertThat(RestoredUsers.mergePrivileges(Catalog.INITIAL.withPrivileges(saved), current))
                .isEqualTo(saved);
        assertThatThrownBy(() -> RestoredUsers.mergeUsers(Map.of(), current.users(), saved.noLoginNames(), false))
                .hasMessageContaining("no administrator");
    }

    private static Map<String, UserDefinition> mergeUsers(
            Map<String, UserDefinition> saved, Map<String, UserDefinition> current, boolean passwordRequired) {
        return RestoredUsers.mergeUsers(saved, current, Set.of(), passwordRequired);
    }
}
