package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session without a value of {@code tidemark.pooled} may be shared by a pooler that the gateway cannot recognize. */
class UndeclaredSessionTest extends ProtocolFixture {
    @AfterEach
    void removeDeclarations() {
        assertThat(observer.runQuery("ALTER SYSTEM RESET tidemark.pooled; ALTER USER tidemark RESET tidemark.pooled"))
                .doesNotContain("E(");
    }

    private WireClient connectUndeclared() {
        return WireClient.connectUndeclared(cluster.getSqlPort(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT set_config('tidemark.request_id', '%s', true)",
                "SET tidemark.request_id = '%s'",
                "BEGIN; SET tidemark.request_id = '%s'; COMMIT"
            })
    void refusesIdOutsideBegin(String assignment) {
        try (WireClient session = connectUndeclared()) {
            assertThat(session.runQuery(assignment.formatted(UUID.randomUUID()) + "; " + INCREMENT))
                    .contains("(25P01)")
                    .doesNotContain("Z(");
            assertThat(session.getDiagnosticFields('H'))
                    .singleElement()
                    .asString()
                    .contains("BEGIN", "tidemark.pooled = off");
        }
        assertThat(readTable()).isEqualTo("0=0");
    }

    @Test
    void keepsIdInsideBeginAndLookUpBySessionId() {
        try (WireClient session = connectUndeclared()) {
            assertThat(session.queryRow("SHOW tidemark.pooled")).isEqualTo("undeclared");
            String request = "BEGIN; SET LOCAL tidemark.request_id = '%s'; %s; COMMIT; %s"
                    .formatted(UUID.randomUUID(), formatInsert(1), INCREMENT);
            assertThat(session.runQuery(request)).endsWith("C(COMMIT) C(UPDATE 1) Z(I)");
            assertThat(observer.queryRow("SELECT status, row_count FROM tidemark.session_outcomes('%s')"
                            .formatted(session.queryRow("SHOW tidemark.session_id"))))
                    .isEqualTo("committed,1");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, , true", "on, , false", ", off, true", "on, off, true", "off, on, false"})
    void followsDeclarationBeforeAndAfterLogin(String clusterValue, String userValue, boolean isAccepted) {
        try (WireClient earlier = connectUndeclared()) {
            if (clusterValue != null) {
                observer.runQuery("ALTER SYSTEM SET tidemark.pooled = " + clusterValue);
            }
            if (userValue != null) {
                observer.runQuery("ALTER USER tidemark SET tidemark.pooled = " + userValue);
            }
            try (WireClient later = connectUndeclared()) {
                for (WireClient session : new WireClient[] {earlier, later}) {
                    assertThat(session.runQuery(
                                    "SET tidemark.request_id = '%s'; %s".formatted(UUID.randomUUID(), INCREMENT)))
                            .contains(isAccepted ? "C(UPDATE 1)" : "(25P01)");
                }
            }
        }
        assertThat(readTable()).isEqualTo(isAccepted ? "0=2" : "0=0");
    }
}
