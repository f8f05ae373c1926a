package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No error depends on a stored value that its user may not read. */
class PrivateValuesTest extends ThreeNodeFixture {
    /** Each returns one row on a view whose only row is (1, '7'), and fails for a {@code pin} that is not a number. */
    private static final List<String> PROBES = List.of(
            "SELECT id FROM shown WHERE pin::int = 7",
            "SELECT id FROM shown WHERE id IN (1, 2, 3) AND pin::int = 7",
            "SELECT id FROM (SELECT id, pin::int AS number FROM shown) s WHERE number = 7",
            "SELECT id FROM (SELECT id, pin::int AS number FROM shown UNION ALL SELECT 0, 0) s WHERE number = 7",
            "SELECT min(id) FROM shown GROUP BY pin HAVING pin::int = 7",
            "SELECT id FROM numbers JOIN shown ON number = pin::int",
            "SELECT id FROM numbers LEFT JOIN shown ON number = pin::int",
            "SELECT id FROM shown WHERE pin::int IN (SELECT number FROM numbers)",
            "SELECT id FROM shown WHERE NOT EXISTS (SELECT FROM numbers WHERE number < pin::int)",
            "SELECT (SELECT id FROM shown WHERE pin::int = number) FROM numbers",
            "SELECT id FROM shown WHERE CASE WHEN pin > '8' THEN 1 / 0 ELSE 1 END = 1",
            "SELECT id FROM shown WHERE pin = '7' OR current_user::text::int = 1",
            "SELECT id FROM shown ORDER BY pin::int LIMIT 1",
            "SELECT sum(pin::int) - 6 FROM shown",
            "UPDATE numbers SET number = 7 FROM shown WHERE pin::int = number RETURNING id");

    @AutoClose
    private WireClient administrator;

    @AutoClose
    private WireClient guest;

    @BeforeAll
    void createTables() {
        administrator = WireClient.connect(cluster.getSqlPort(2));
        administer("""
                CREATE TABLE cards (id int PRIMARY KEY, pin text UNIQUE, owner text, zone int, UNIQUE (owner, zone));
                CREATE TABLE permits (card_id int PRIMARY KEY);
                CREATE TABLE uses (id int PRIMARY KEY, pin text REFERENCES cards (pin), gate int);
                CREATE TABLE numbers (number int PRIMARY KEY);
                INSERT INTO cards VALUES (1, '7', 'Guest', 1), (2, 'hidden', 'Other', 1), (3, 'hidden too', NULL, 1), (4, 'last', 'Other', 2);
                INSERT INTO permits VALUES (1);
                INSERT INTO uses VALUES (1, 'hidden', 1);
                INSERT INTO numbers VALUES (7);
                CREATE USER guest;
                GRANT ALL ON numbers TO guest""");
        guest = WireClient.connect(cluster.getSqlPort(1), "user", "guest");
    }

    private void administer(String statements) {
        assertThat(administrator.runQuery(statements))
                .as(administrator::getLastMessage)
                .doesNotContain("E(");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, pin FROM cards JOIN permits ON card_id = id",
                "SELECT id, pin FROM cards WHERE id IN (SELECT card_id FROM permits)",
                "SELECT id, pin FROM cards WHERE lower(owner) = 'guest'",
                "SELECT min(id) AS id, pin FROM cards GROUP BY pin HAVING min(id) < 2",
                "SELECT id, pin FROM cards, generate_series(id, 1)",
                "SELECT id, pin FROM cards ORDER BY id LIMIT 1"
            })
    void noConditionSeesARowThatTheViewExcludes(String definition) {
        SoftAssertions softly = new SoftAssertions();
        for (String kind : List.of("VIEW", "MATERIALIZED VIEW")) {
            administer("CREATE %s shown AS %s; GRANT SELECT ON shown TO guest".formatted(kind, definition));
            for (String probe : PROBES) {
                softly.assertThat(guest.runQuery(probe))
                        .as("%s: %s", kind, probe)
                        .containsOnlyOnce("D(1)")
                        .doesNotContain("E(");
            }
            long timestamp = administrator.getCommitTimestamp();
            softly.assertThat(guest.runQuery(
                            "SUBSCRIBE (%s) AS OF %d UP TO %2$d".formatted(PROBES.getFirst(), timestamp)))
                    .as(kind)
                    .contains(",1,1)")
                    .doesNotContain("E(");
            administer("DROP %s shown".formatted(kind));
        }
        softly.assertAll();
    }

    @Test
    void keyOfAProtectedViewStillSelectsItsRow() {
        administer(
                "CREATE VIEW keyed AS SELECT id, pin FROM cards JOIN permits ON card_id = id; GRANT SELECT ON keyed TO guest");
        assertThat(guest.runQuery("EXPLAIN SELECT id FROM keyed WHERE id = 1 AND pin::int = 7"))
                .contains("generate_series")
                .doesNotContainIgnoringCase("full scan");
        assertThat(guest.runQuery("EXPLAIN SELECT pin::int FROM keyed WHERE id = 1"))
                .contains("cards")
                .doesNotContain("generate_series");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "DELETE ON cards | DELETE FROM cards | 23503 | cards | uses",
                "UPDATE ON cards | UPDATE cards SET zone = 5 | 23505 | cards | uses",
                "INSERT ON uses | INSERT INTO uses VALUES (2, 'unknown') | 23503 | uses | cards",
                "INSERT ON uses | BEGIN; INSERT INTO uses VALUES (1); COMMIT | 23505 | uses | cards"
            })
    void violatedKeyNeedsSelectOnItsTable(
            String privilege, String statement, String sqlState, String keyTable, String otherTable) {
        administer("REVOKE ALL ON cards, uses FROM guest; GRANT %s TO guest; GRANT SELECT ON %s TO guest"
                .formatted(privilege, otherTable));
        assertThat(guest.runQuery(statement)).contains("E(" + sqlState + ")");
        assertThat(guest.getDiagnosticFields('D')).noneMatch(detail -> detail.contains("Key"));
        guest.runQuery("ROLLBACK");

        administer("REVOKE SELECT ON %s FROM guest; GRANT SELECT ON %s TO guest".formatted(otherTable, keyTable));
        assertThat(guest.runQuery(statement)).contains("E(" + sqlState + ")");
        assertThat(guest.getDiagnosticFields('D')).anyMatch(detail -> detail.startsWith("Key ("));
        guest.runQuery("ROLLBACK");
        administer("REVOKE ALL ON cards, uses FROM guest");
    }
}
