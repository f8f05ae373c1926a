package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares with PostgreSQL the syntax, name resolution, DDL and errors that random statements do not reach. */
class ScriptedStatementTest extends ThreeNodeFixture {

    @ParameterizedTest(name = "{0}, simple queries: {1}")
    @CsvSource({
        "definitions.sql, false",
        "queries.sql, false",
        "queries.sql, true",
        "index-paths.sql, false",
        "migrations.sql, false",
        "foreign-keys.sql, false",
        "dropped-keys.sql, false",
        "merge.sql, false",
        "merge.sql, true",
        "writes-in-with.sql, false",
        "writes-in-with.sql, true",
        "analytics.sql, false",
        "analytics.sql, true",
        "rewrites.sql, false",
        "generated-columns.sql, false",
        "computed-indexes.sql, false",
        "computed-indexes.sql, true",
        "sizes.sql, false",
        "privileges.sql, false",
        "sequences.sql, false",
        "sequences.sql, true",
        "unused-sequence-values.sql, false",
        "unused-sequence-values.sql, true",
        "sequence-bounds-and-names.sql, false",
        "invalid-input.sql, false",
        "invalid-input.sql, true",
        "valid-definitions.sql, false",
        "valid-definitions.sql, true",
        "enums.sql, false",
        "enums.sql, true",
        "domains.sql, false",
        "domains.sql, true",
        "comments.sql, false",
        "last-values.sql, false",
        "last-values.sql, true",
        "windows.sql, false",
        "repeated-keys.sql, false",
        "repeated-keys.sql, true",
        "padding.sql, false",
        "padding.sql, true",
        "expressions.sql, false",
        "subquery-errors.sql, false",
        "evaluation.sql, false",
        "parameter-types.sql, true",
        "select-lists.sql, false",
        "select-lists.sql, true",
        "source-rows.sql, false",
        "distant-dates.sql, false",
        "periods-arrays-and-json.sql, false",
        "periods-arrays-and-json.sql, true"
    })
    void agreesWithPostgres(String scriptName, boolean usesSimpleQueries) throws IOException, SQLException {
        SoftAssertions differences = new SoftAssertions();
        try (DatabasePair databases = new DatabasePair(cluster, usesSimpleQueries)) {
            // With an index, PostgreSQL misses local times that a change to daylight saving time skips.
            StatementOutcome.execute(
                    databases.getPostgres(), "SET enable_indexscan = off; SET enable_bitmapscan = off", false);
            for (String text :
                    Resources.readLines(Resources.getResource(getClass(), scriptName), StandardCharsets.UTF_8)) {
                boolean isOrdered = text.matches(".* ORDER BY [^)]*");
                StatementOutcome expected = StatementOutcome.execute(
                        databases.getPostgres(), text.replace("/* Tidemark only */ MATERIALIZED", ""), isOrdered);
                StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), text, isOrdered);
                if (!actual.agreesWith(expected)) {
                    differences.fail("%s%nexpected %s%nbut was %s", text, expected, actual);
                }
            }
        }
        differences.assertAll();
    }

    @Test
    void everyWindowFrameAgreesWithPostgres() throws SQLException {
        List<String> edges = List.of(
                "UNBOUNDED PRECEDING",
                "3 PRECEDING",
                "1 PRECEDING",
                "CURRENT ROW",
                "0 FOLLOWING",
                "2 FOLLOWING",
                "UNBOUNDED FOLLOWING");
        try (DatabasePair databases = new DatabasePair(cluster, false)) {
            for (List<String> parts : Lists.cartesianProduct(List.of("ROWS", "RANGE", "GROUPS"), edges, edges)) {
                String calls = Stream.of("value", "value DESC", "value NULLS FIRST", "value DESC NULLS LAST")
                        .map(order -> "sum(n) OVER (ORDER BY %s%s %s BETWEEN %s AND %s)"
                                .formatted(
                                        order,
                                        parts.getFirst().equals("ROWS") ? ", n" : "",
                                        parts.get(0),
                                        parts.get(1),
                                        parts.get(2)))
                        .collect(Collectors.joining(", "));
                String text = "SELECT n, " + calls
                        + " FROM (SELECT n, nullif(n * n % 13, 4) AS value FROM generate_series(1, 20) n) t";
                StatementOutcome expected = StatementOutcome.execute(databases.getPostgres(), text, false);
                assertThat(StatementOutcome.execute(databases.getTidemark(), text, false))
                        .as("%s%nexpected %s", text, expected)
                        .matches(expected::agreesWith);
            }
        }
    }

    @Test
    void validStatementsOutsideTheSubsetAreRefusedAsUnsupported() throws IOException, SQLException {
        SoftAssertions softly = new SoftAssertions();
        try (DatabasePair databases = new DatabasePair(cluster, true)) {
            String[] setup = {
                "CREATE TABLE t (id int PRIMARY KEY, a int, s text, j jsonb, r int[], d date, ts timestamp)",
                "CREATE TABLE read_whole (id int, a int)",
                "CREATE SEQUENCE ts",
                "CREATE VIEW whole_rows AS SELECT to_jsonb(r), 'read_whole'::regclass::text FROM read_whole r"
            };
            Queries.executeAll(databases.getTidemark(), setup);
            Queries.executeAll(databases.getPostgres(), setup);
            databases.getPostgres().setAutoCommit(false);
            for (String text :
                    Resources.readLines(Resources.getResource(getClass(), "unsupported.sql"), StandardCharsets.UTF_8)) {
                softly.assertThat(StatementOutcome.execute(databases.getPostgres(), text, false)
                                .sqlState())
                        .as("PostgreSQL: %s", text)
                        .isNull();
                databases.getPostgres().rollback();
                softly.assertThat(StatementOutcome.execute(databases.getTidemark(), text, false)
                                .sqlState())
                        .as("%s", text)
                        .isEqualTo("0A000");
            }
        }
        softly.assertAll();
    }
}
