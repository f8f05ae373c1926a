package dev.tidemark.server.backup;

import static dev.tidemark.server.backup.RestoredUsers.mergeUsers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredUsersTest {
    private static final UserDefinition INITIAL = GatewayOptions.DEFAULT_USER.withSettings(Map.of("app.a", "1"));
    private static final UserDefinition DEPUTY =
            new UserDefinition("deputy", UserDefinition.Role.ADMINISTRATOR, "verifier", Map.of(), 1, true);

    @Test
    void doesNotRestoreTheInitialPassword() {
        Map<String, UserDefinition> current = Map.of("tidemark", INITIAL);
        for (Map<String, UserDefinition> saved : List.of(
                Map.of("tidemark", INITIAL.withPassword("changed")),
                Map.of("tidemark", INITIAL.withPassword(null), "deputy", DEPUTY),
                Map.of("deputy", DEPUTY))) {
            assertThat(mergeUsers(saved, current)).isEqualTo(saved);
        }
    }

    @Test
    void keepsWhatTheNewClusterHasDefined() {
        Map<String, UserDefinition> current = Map.of("tidemark", INITIAL, "deputy", DEPUTY);
        assertThat(mergeUsers(Map.of(), current)).isEqualTo(current);
        assertThat(mergeUsers(
                        Map.of("tidemark", GatewayOptions.DEFAULT_USER, "deputy", DEPUTY.withPassword("old")), current))
                .isEqualTo(current);
    }
}
