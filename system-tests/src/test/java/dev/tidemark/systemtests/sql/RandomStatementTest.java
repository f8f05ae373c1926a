package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same seeded queries, writes and atomic batches to a cluster and to PostgreSQL, where each materialized view is a plain one.
 * {@code -Dsql.seedCount=N -Dsql.firstSeed=S} runs other seeds.
 */
class RandomStatementTest extends ThreeNodeFixture {
    private static final int STEP_COUNT = 150;
    private static final int VIEW_COUNT = 3;

    /** A statement that violates several constraints may report any of them. */
    private static final Set<String> CONSTRAINT_STATES = Set.of("21000", "23502", "23505", "23514");

    private final List<String> relationNames = new ArrayList<>();
    private final List<String> differences = new ArrayList<>();
    private DatabasePair databases;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("sql.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("sql.seedCount", 8));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void agreesWithPostgres(long seed) throws SQLException {
        differences.clear();
        relationNames.clear();
        relationNames.addAll(WriteGenerator.TABLE_NAMES);
        QueryGenerator queries = new QueryGenerator(new SplittableRandom(seed), relationNames);
        WriteGenerator writes = new WriteGenerator(queries);
        try (DatabasePair pair = new DatabasePair(cluster, seed % 2 == 0)) {
            databases = pair;
            WriteGenerator.SCHEMA.forEach(this::compareStatement);
            // Another generator keeps the statements of each seed independent of these choices.
            SplittableRandom plans = new SplittableRandom(-seed);
            IndexGenerator indexes = new IndexGenerator(
                    plans,
                    List.of("id", "x", "y", "s"),
                    List.of("x IS NULL", "y IS NOT NULL", "x > 2", "y = 3", "s <> 'a'"));
            WriteGenerator.TABLE_NAMES.forEach(table -> compareStatement(indexes.generateIndex(table)));
            for (int index = 0; index < 40; index++) {
                compareStatement("INSERT INTO " + queries.chooseFrom(WriteGenerator.TABLE_NAMES) + " VALUES "
                        + writes.generateRows(1));
            }
            for (int step = 0; step < STEP_COUNT; step++) {
                pair.setEstimateSeed(plans.nextInt(4) == 0 ? 0 : plans.nextInt(1, Integer.MAX_VALUE));
                if (step % (STEP_COUNT / VIEW_COUNT) == 0) {
                    createView(queries);
                }
                if (queries.isChosen(65)) {
                    compareQuery(queries);
                } else if (!compareWrites(queries.isChosen(20) ? queries.choose(2, 3, 5) : 1, writes)) {
                    break;
                }
            }
        }
        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
    }

    private void createView(QueryGenerator queries) {
        String name = "view_" + queries.createAlias();
        String definition = "VIEW " + name + " AS " + queries.generateViewQuery();
        if (StatementOutcome.execute(databases.getPostgres(), "CREATE " + definition, false)
                        .sqlState()
                == null) {
            String text = (queries.isChosen(75) ? "CREATE MATERIALIZED " : "CREATE ") + definition;
            assertThat(StatementOutcome.execute(databases.getTidemark(), text, false)
                            .message())
                    .as(text)
                    .isNull();
            relationNames.add(name);
        }
    }

    private void compareQuery(QueryGenerator queries) {
        String query = queries.generateQuery(QueryGenerator.Scope.EMPTY, queries.choose(1, 2, 2, 3));
        if (queries.isChosen(20)) {
            compareText("SELECT * FROM (" + query + ") q" + queries.generateTotalOrder(), true);
        } else {
            compareStatement(query);
        }
        if (StatementOutcome.execute(databases.getTidemark(), "EXPLAIN " + query, false)
                                .sqlState()
                        instanceof String state
                && state.equals("XX000")) {
            differences.add("EXPLAIN " + query + " fails with an internal error");
        }
    }

    /** Returns false if there is a difference, which all later statements would repeat. */
    private boolean compareWrites(int statementCount, WriteGenerator writes) {
        int differenceCount = differences.size();
        StatementOutcome.execute(
                databases.getTidemark(),
                "SET tidemark.pipeline_mode = " + (statementCount > 1 ? "atomic" : "split"),
                false);
        String text =
                Stream.generate(writes::generateWrite).limit(statementCount).collect(Collectors.joining("; "));
        compareStatement(text);
        relationNames.forEach(name -> compareStatement("TABLE " + name + " /* after: " + text + " */"));
        return differences.size() == differenceCount;
    }

    private void compareStatement(String text) {
        compareText(text, false);
    }

    private void compareText(String text, boolean isOrdered) {
        StatementOutcome expected = StatementOutcome.execute(databases.getPostgres(), text, isOrdered);
        if ("0A000".equals(expected.sqlState())
                || String.valueOf(expected.message()).contains("subquery uses ungrouped column")) {
            // PostgreSQL cannot plan some full joins, and does not find a grouped expression in a subquery.
            return;
        }
        StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), text, isOrdered);
        boolean violateConstraints = Stream.of(expected, actual)
                .allMatch(outcome -> CONSTRAINT_STATES.contains(String.valueOf(outcome.sqlState())));
        if (!actual.agreesWith(expected) && !violateConstraints) {
            differences.add("%s%nexpected %s%nbut was %s".formatted(text, expected, actual));
        }
    }
}
