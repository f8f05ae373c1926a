package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs in data that earlier releases have stored. {@code src/test/backups/upgraded-0.4.0.sql} lists that data. */
class KnownUpgradeIssuesTest extends KnownIssueFixture {
    @BeforeAll
    void restoreBackup() throws Exception {
        cluster.runBackupCommand(
                        "restore",
                        Path.of("src/test/backups/upgraded-0.4.0.backup").toAbsolutePath())
                .getSuccessfulOutput();
    }

    @Test
    void textDefaultThatMayHaveLostSpacesIsNotWidened() {
        assertThatThrownBy(() -> executeAll(client, "ALTER TABLE gates ALTER name TYPE varchar(8)"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    }

    /** A refusal with 0A000 is as good as the right answer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id FROM crates_by_height LIMIT 1 | 1
            SELECT CASE status WHEN 'unknown' THEN 1 ELSE transaction_count END FROM tidemark.outcome('refund') | 1
            """)
    void queryIsRightOrRefused(String query, long expectedValue) throws Exception {
        expectFailure("K547", () -> {
            try {
                assertThat(readLong(client, query)).isEqualTo(expectedValue);
            } catch (SQLException error) {
                if (!error.getSQLState().equals("0A000")) {
                    throw error;
                }
            }
        });
    }
}
