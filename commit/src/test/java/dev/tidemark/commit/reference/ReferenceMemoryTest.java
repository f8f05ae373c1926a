package dev.tidemark.commit.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.LiveHeap;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the bytes that the enforcement of foreign keys counts with those that it retains. */
class ReferenceMemoryTest {
    private static final int KEY_COUNT = 20;
    private static final int PAYLOAD_COLUMN_COUNT = 50;

    private final PlannerFixture schema =
            new PlannerFixture().applyDdl("CREATE TABLE depots (id bigint PRIMARY KEY, load bigint)");
    private final MemoryContext memory = new MemoryPool(1L << 40).openNonBlockingContext();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, KEY_COUNT})
    void countsSmallInsertions(int nonNullKeyCount) {
        TableDefinition routes = createRoutes("");
        ReferenceRules rules = ReferenceRules.findInsertRules(routes, schema.getCatalog());

        assertRetainedBytesAreCounted(() -> createStatements(400_000 / (10 + 5 * nonNullKeyCount), index -> {
            ReferenceEnforcer enforcer = createEnforcer(rules);
            enforcer.addChange(routes.id(), null, createRoute(index, nonNullKeyCount), 1);
            enforcer.findViolation(createSource(Stream::empty), 1, _ -> false);
            return enforcer;
        }));
    }

    @ParameterizedTest
    @CsvSource({"'', true", "'', false", "ON DELETE CASCADE, true", "ON DELETE CASCADE, false"})
    void countsSmallWritesOfAParent(String action, boolean isDeletion) {
        createRoutes(action);

        assertRetainedBytesAreCounted(() -> {
            ReferenceRules rules = findRules("DELETE FROM depots");
            return createStatements(isDeletion ? 1_000 : 30_000, index -> {
                Row newRow = isDeletion ? null : Row.of((long) index, 1L);
                return enforceChanges(rules, 1, _ -> newRow, createSource(Stream::empty), index);
            });
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE CASCADE", "ON DELETE SET NULL"})
    void countsManyParents(String action) {
        schema.applyDdl("CREATE TABLE scans (id bigint PRIMARY KEY, depot_id bigint REFERENCES depots " + action + ")");
        ReferenceRules rules = findRules("DELETE FROM depots");
        DataSource source = createSource(() -> LongStream.range(0, 8_000).mapToObj(id -> Row.of(id, id)));

        assertRetainedBytesAreCounted(
                () -> createStatements(6, _ -> enforceChanges(rules, 8_000, _ -> null, source, 0)));
    }

    @ParameterizedTest
    @CsvSource({
        "text, ON DELETE CASCADE",
        "text, ON DELETE SET NULL",
        "numeric, ON DELETE SET NULL",
        "text, ON DELETE SET NULL NOT NULL"
    })
    void countsChildrenWithManyShortValues(String type, String constraints) {
        schema.applyDdl("CREATE TABLE scans (id bigint PRIMARY KEY, depot_id bigint REFERENCES depots " + constraints
                + ", " + listColumns(PAYLOAD_COLUMN_COUNT, type) + ")");
        ReferenceRules rules = findRules("DELETE FROM depots");
        DataSource source = createSource(() -> LongStream.range(0, 25_000).mapToObj(id -> {
            Object[] values = new Object[2 + PAYLOAD_COLUMN_COUNT];
            Arrays.fill(values, type.equals("text") ? "DE" : new BigDecimal("1.5"));
            values[0] = id;
            values[1] = id % 100;
            return Row.of(values);
        }));

        assertRetainedBytesAreCounted(() -> enforceChanges(rules, 100, _ -> null, source, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10_000})
    void countsInsertionsThatACascadeMayDelete(int rowCount) {
        schema.applyDdl("ALTER TABLE depots ADD FOREIGN KEY (load) REFERENCES depots ON DELETE CASCADE");
        ReferenceRules rules = findRules("WITH gone AS (DELETE FROM depots) INSERT INTO depots VALUES (1)");
        int tableId = schema.getTable("depots").id();
        assertThat(rules.getInsertedCascadeTables()).hasSize(1);

        assertRetainedBytesAreCounted(() -> createStatements(20_000 / rowCount, _ -> {
            ReferenceEnforcer enforcer = createEnforcer(rules);
            LongStream.range(0, rowCount).forEach(id -> enforcer.addChange(tableId, null, Row.of(id, null), 1));
            return enforcer;
        }));
    }

    @Test
    void unaffectedKeyTakesOnlyAReference() {
        TableDefinition routes = createRoutes("");

        createEnforcer(ReferenceRules.findInsertRules(routes, schema.getCatalog()))
                .addChange(routes.id(), null, createRoute(0, 0), 1);

        assertThat(memory.getUsedBytes()).isLessThan(32 * KEY_COUNT);
    }

    @Test
    void statementsOfOneCatalogShareTheirLinks() {
        TableDefinition routes = createRoutes("ON DELETE CASCADE");
        ReferenceRules insertRules = ReferenceRules.findInsertRules(routes, schema.getCatalog());

        assertThat(ReferenceRules.findInsertRules(routes, schema.getCatalog())).isSameAs(insertRules);
        assertThat(findRules("DELETE FROM depots").getLinks())
                .hasSize(KEY_COUNT)
                .isEqualTo(insertRules.getLinks());
    }

    @Test
    void foldPaysForTheChecksOfFixedStatements() {
        TableDefinition routes = createRoutes("");
        Catalog catalog = schema.getCatalog();
        IntFunction<LiveStatement> fold = nonNullKeyCount -> new WorkBudget(128).run(() -> {
            RowChange insertion = new RowChange(KeyCodec.encode(0L), null, createRoute(0, nonNullKeyCount));
            return LiveStatement.createFixed(
                    new Effect(
                            List.of(new TableChanges(routes.id(), true, List.of(insertion))),
                            new StatementOutput(1, List.of(), false, 0)),
                    catalog);
        });

        assertThat(fold.apply(1).getReferenceRules()).isNotNull();
        assertThatThrownBy(() -> fold.apply(KEY_COUNT)).isInstanceOf(WorkBudget.ExhaustedException.class);
    }

    private void assertRetainedBytesAreCounted(Supplier<?> factory) {
        long retainedBytes = LiveHeap.measureRetainedBytes(factory);
        assertThat(memory.getUsedBytes()).isGreaterThanOrEqualTo(retainedBytes);
    }

    private static List<ReferenceEnforcer> createStatements(int count, IntFunction<ReferenceEnforcer> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }

    /** Replaces {@code depotCount} depots from {@code firstId} on by their {@code newRows}. */
    private ReferenceEnforcer enforceChanges(
            ReferenceRules rules, int depotCount, IntFunction<@Nullable Row> newRows, DataSource source, int firstId) {
        ReferenceEnforcer enforcer = createEnforcer(rules);
        for (int id = firstId; id < firstId + depotCount; id++) {
            enforcer.addChange(schema.getTable("depots").id(), Row.of((long) id, 0L), newRows.apply(id), 1);
        }
        enforcer.deriveCascades(source, 1, new Cancellation());
        enforcer.findViolation(source, 1, _ -> false);
        return enforcer;
    }

    private ReferenceEnforcer createEnforcer(ReferenceRules rules) {
        return new ReferenceEnforcer(
                rules, StatementContext.EMPTY, DataflowLimits.DEFAULT.withMemory(memory), (_, _, _, _) -> {});
    }

    /** Returns a source that answers each read of rows with new copies of {@code rows}, and each count with 0. */
    private DataSource createSource(Supplier<Stream<Row>> rows) {
        return new FakeDatabase(schema.getCatalog(), 0) {
            @Override
            public synchronized UpdateCursor read(ReadSpec spec, long timestamp) {
                return spec.countsKeys()
                        ? Cursors.EMPTY
                        : Cursors.fromIterator(rows.get()
                                .map(row -> new Update(Row.wrapEncoded(row.getEncoded()), 1))
                                .iterator());
            }
        };
    }

    private ReferenceRules findRules(String write) {
        return ReferenceRules.findRules(
                ((Action.Write) schema.planStatement(write).action()).plan(), schema.getCatalog());
    }

    private TableDefinition createRoutes(String action) {
        schema.applyDdl("CREATE TABLE routes (id bigint PRIMARY KEY, "
                + listColumns(KEY_COUNT, "bigint REFERENCES depots " + action) + ")");
        return schema.getTable("routes");
    }

    private static Row createRoute(long id, int nonNullKeyCount) {
        Object[] values = new Object[1 + KEY_COUNT];
        Arrays.setAll(values, column -> column <= nonNullKeyCount ? (Object) (id + column) : null);
        return Row.of(values);
    }

    private static String listColumns(int count, String definition) {
        return IntStream.range(0, count)
                .mapToObj(index -> "column_" + index + " " + definition)
                .collect(Collectors.joining(", "));
    }
}
