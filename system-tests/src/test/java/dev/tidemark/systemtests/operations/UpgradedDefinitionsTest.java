package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.operations.SampleDatabase.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Restores the definitions that release 0.2.0 planned wrongly. {@code src/test/backups/definitions.sql} lists them. */
class UpgradedDefinitionsTest {
    private static TestCluster cluster;
    private static Connection connection;

    @BeforeAll
    static void restoreBackup() throws Exception {
        cluster = TestCluster.start(1);
        connection = cluster.connect();
        Path backup = Path.of("src", "test", "backups", "definitions-0.2.0.backup");
        BackupTest.runBackupCommand("restore", backup.toAbsolutePath(), cluster).getSuccessfulOutput();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        connection.close();
        cluster.close();
    }

    @Test
    void viewsEqualTheirDefinitions() throws SQLException {
        assertThat(queryText(connection, "TABLE aisle_contents")).isEqualTo("4 {1,2} {90,20}");
        assertThat(queryText(connection, "TABLE seals ORDER BY id")).isEqualTo("1 1 'true', 2 1 'false'");
        assertThat(queryText(connection, "TABLE daily_masses ORDER BY 1")).isEqualTo("2027-03-01 90, 2027-03-02 20");
        assertThat(queryText(connection, "TABLE aisle_columns ORDER BY 1")).isEqualTo("floor integer, id integer");
    }

    @Test
    void viewsKeepTheirColumnsAfterDropsAndRenames() throws SQLException {
        assertThat(queryText(connection, "TABLE widths")).isEqualTo("1 3");
        assertThat(queryText(connection, "TABLE sorted_widths")).isEqualTo("1 3");
        assertThat(queryText(connection, "TABLE dimensions")).isEqualTo("345");
        assertThat(queryText(connection, "TABLE sorted_dimensions")).isEqualTo("345");
        assertThat(queryText(connection, "TABLE old_racks")).isEqualTo("1");
        assertThat(queryText(connection, "TABLE sorted_old_racks")).isEqualTo("1");
    }

    @Test
    void viewsThatKeepTheirPlansFollowWrites() throws SQLException {
        assertThat(queryText(connection, "TABLE first_floor_load")).isEqualTo("10 10");
        queryText(connection, "INSERT INTO pallets VALUES (2, 4, 30) RETURNING id");
        assertThat(queryText(connection, "TABLE first_floor_load")).isEqualTo("40 30");
    }

    @Test
    void viewThatAFixAffectsIsReadableAfterItsNamesWereRotated() throws SQLException {
        // The view's "width" and "depth" are now "height" and "width".
        queryText(connection, "INSERT INTO racks (id, height, width, depth) VALUES (2, 3, 0, 9) RETURNING id");
        String ranks = queryText(connection, "TABLE rack_ranks ORDER BY id");
        queryText(connection, "DELETE FROM racks WHERE id = 2 RETURNING id");

        assertThat(ranks).isEqualTo("1 2, 2 1");
    }

    /** Release 0.2.0 stored the view's plan without its ORDER BY. */
    @Test
    void viewWhoseSortColumnIsUnknownIsRefusedUntilItIsCreatedAgain() throws Exception {
        assertThatThrownBy(() -> queryText(connection, "TABLE parcels_by_cost"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));

        executeAll(
                connection,
                "DROP VIEW parcels_by_cost",
                "CREATE VIEW parcels_by_cost AS SELECT id FROM parcels ORDER BY weight");

        assertThat(queryText(connection, "TABLE parcels_by_cost")).isEqualTo("1, 2");
    }

    /** Release 0.2.0 stored only the rounded value. */
    @Test
    void defaultOfAWidenedColumnIsRefusedUntilItIsSetAgain() throws Exception {
        String insertion = "INSERT INTO tariffs (id) VALUES (1) RETURNING rate";
        assertThatThrownBy(() -> queryText(connection, insertion))
                .hasMessageContaining("ALTER TABLE tariffs ALTER rate SET DEFAULT 2.8");

        executeAll(connection, "ALTER TABLE tariffs ALTER rate SET DEFAULT 2.75");

        assertThat(queryText(connection, insertion)).isEqualTo("2.75");
    }

    /** Nothing in this backup shows that release 0.2.0 has created its table. */
    @Test
    void roundedDefaultIsRefusedAfterTheBackupOfALaterRelease() throws Exception {
        Path backup = Path.of("src", "test", "backups", "rounded-default-0.4.0.backup");
        try (TestCluster target = TestCluster.start(1);
                Connection restored = target.connect()) {
            target.runBackupCommand("restore", backup.toAbsolutePath()).getSuccessfulOutput();

            assertThatThrownBy(() -> executeAll(restored, "INSERT INTO tariffs (id) VALUES (1)"))
                    .hasMessageContaining("ALTER TABLE tariffs ALTER rate SET DEFAULT 2.8");
        }
    }
}
