package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterUpgradeTest {
    private static final int TARGET_VERSION = ClusterVersion.V0_6.getNumber();
    private static final Catalog UNDECLARED = Catalog.INITIAL.withClusterVersion(ClusterVersion.V0_5.getNumber());

    @Test
    void refusesToRaiseUndeclaredCluster() {
        assertThatThrownBy(() -> ClusterUpgrade.checkPoolingDeclared(UNDECLARED, TARGET_VERSION))
                .hasMessageContaining("ALTER SYSTEM SET tidemark.pooled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void acceptsEitherDeclaration(String value) {
        Catalog declared = UNDECLARED.withUsersAndSettings(Map.of(), Map.of("tidemark.pooled", value));
        assertThatCode(() -> ClusterUpgrade.checkPoolingDeclared(declared, TARGET_VERSION))
                .doesNotThrowAnyException();
    }

    @Test
    void laterVersionsNeedNoDeclaration() {
        assertThatCode(() -> ClusterUpgrade.checkPoolingDeclared(
                        UNDECLARED.withClusterVersion(TARGET_VERSION), TARGET_VERSION + 1))
                .doesNotThrowAnyException();
    }
}
