package dev.tidemark.commit.change;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.reference.ReferenceRules;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.operator.PlanProfile;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ReturnedTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ObjectIdentifiers;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement plan compiled against one catalog. It is immutable, so sessions share it through a cache. */
public final class ExecutablePlan {
    private static final Codec<StatementPlan> CODEC = Codec.of(StatementPlan.class);

    private final StatementPlan plan;
    private final DataflowPlan dataflow;
    private final @Nullable TableDefinition targetTable;
    private final List<TableDefinition> partTables;
    private final List<TableDefinition> writtenTables;

    /** Those of {@link #writtenTables} that have a publication of only some operations. */
    private final List<TableDefinition> partlyPublishedTables;

    private final @Nullable ReferenceRules referenceRules;
    private final boolean readsTables;
    private final Set<String> settingNames;
    private final Set<Integer> sequenceIds;
    private final List<String> systemRelationNames;
    private final boolean numbersStoredRows;
    private final int resultTypeHash;
    private final WriteStrategy writeStrategy;
    private final @Nullable RowShape rowShape;
    private final boolean callsSleep;
    private final boolean deterministic;
    private final boolean variesBySubmission;
    private final boolean singleScanQuery;
    private final boolean readsFewRows;
    private final boolean pointAccess;
    private final @Nullable KeyQuery keyQuery;
    private final long heapBytes;
    private final long definitionBytes;
    private final @Nullable Catalog privateCatalog;
    private volatile @Nullable Bytes encoded;
    private volatile @Nullable PlanDigest digest;

    private ExecutablePlan(StatementPlan plan, Catalog catalog, @Nullable PlanProfile profile) {
        this.plan = plan;
        Catalog readCatalog = PlanFootprint.restrictCatalog(ReturnedTables.extendCatalog(catalog, plan), plan.source());
        List<StatementPlan.Part> parts = plan instanceof StatementPlan.Write write ? write.parts() : List.of();
        privateCatalog = catalog.isPrivate() ? catalog : null;
        dataflow = DataflowPlan.compileStatement(plan, readCatalog, profile);
        partTables =
                parts.stream().map(part -> catalog.getTable(part.tableId())).toList();
        targetTable = plan instanceof StatementPlan.Write write ? catalog.getTable(write.tableId()) : null;
        referenceRules = plan instanceof StatementPlan.Write write ? ReferenceRules.findRules(write, catalog) : null;
        writtenTables = Streams.concat(
                        Stream.ofNullable(targetTable),
                        partTables.stream(),
                        referenceRules == null ? Stream.empty() : referenceRules.getCascadeTables().stream())
                .toList();
        partlyPublishedTables = writtenTables.stream()
                .filter(catalog.getPublications()::omitsOperations)
                .toList();
        heapBytes = PlanFootprint.estimateHeapBytes(plan.source())
                + (referenceRules == null ? 0 : referenceRules.estimateHeapBytes())
                + (catalog.isPrivate() ? PlanFootprint.estimateCopyBytes(catalog) : 0);
        definitionBytes = PlanFootprint.estimateDefinitionBytes(
                readCatalog, Stream.concat(Stream.ofNullable(targetTable), partTables.stream()));
        // SET CONSTRAINTS reads for the checks of other statements, and a blind write has only one table.
        readsTables = Plans.readsTables(plan.source())
                || !parts.isEmpty()
                || (plan instanceof StatementPlan.Write write && write.timing() != null);
        settingNames = referenceRules == null
                ? Plans.collectSettings(plan.source())
                : Set.copyOf(Sets.union(Plans.collectSettings(plan.source()), referenceRules.collectSettings()));
        sequenceIds = Plans.collectSequenceIds(plan.source());
        systemRelationNames = Plans.listSystemRelationNames(plan.source());
        numbersStoredRows = !sequenceIds.isEmpty()
                && Plans.containsNode(
                        plan.source(),
                        node -> node instanceof Plan.Ordinal ordinal
                                && ordinal.sequenceId() != null
                                && Plans.readsTables(ordinal.input()));
        resultTypeHash = hashTypes(listResultTypes(plan));
        writeStrategy = referenceRules == null ? WriteStrategy.choose(plan, dataflow) : new WriteStrategy.General();
        rowShape = plan instanceof StatementPlan.Write write && targetTable != null && referenceRules == null
                ? RowShape.find(write, targetTable, writeStrategy)
                : null;
        callsSleep = Plans.callsSleep(plan.source());
        variesBySubmission = Plans.containsNode(
                plan.source(),
                node -> Plans.listOwnExpressions(node).stream().anyMatch(Intrinsics::variesBySubmission));
        deterministic = !callsSleep
                && profile == null
                && settingNames.isEmpty()
                && !Plans.containsNode(plan.source(), ExecutablePlan::variesByExecution);
        singleScanQuery = targetTable == null && RowLocalWrite.collectSteps(plan.source(), new ArrayList<>()) != null;
        pointAccess = !Plans.containsNode(plan.source(), node -> mayYieldManyRows(node, readCatalog))
                && (referenceRules == null || referenceRules.getCascadeTables().isEmpty());
        keyQuery = pointAccess && deterministic && plan instanceof StatementPlan.Query query
                ? KeyQuery.tryCompile(query, catalog)
                : null;
        readsFewRows = dataflow.isIndexed() || isTotal(plan.source());
    }

    public static ExecutablePlan compile(StatementPlan plan, Catalog catalog) {
        return new ExecutablePlan(plan, catalog, null);
    }

    /** Returns a plan for one EXPLAIN ANALYZE, whose operators count their work in {@code profile}. It shares no result. */
    public static ExecutablePlan compileProfiled(StatementPlan plan, Catalog catalog, PlanProfile profile) {
        return new ExecutablePlan(plan, catalog, profile);
    }

    /** Compiles the result of {@link #getEncoded}. */
    public static ExecutablePlan decode(Bytes encoded, Catalog catalog) {
        return compile(CODEC.decode(encoded.getArray()), catalog);
    }

    public StatementPlan getPlan() {
        return plan;
    }

    /** Returns an estimate of the heap that this plan retains. */
    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns an estimate of the further heap that it retains alone once its catalog has been replaced. A cache must count that too. */
    public long getDefinitionBytes() {
        return definitionBytes;
    }

    public DataflowPlan getDataflow() {
        return dataflow;
    }

    /** Returns {@code source}, which has the tables of {@code stored}, with those that this plan expects. */
    public DataSource adaptSource(DataSource source, Catalog stored) {
        return findUncommittedSchema(stored) instanceof UncommittedSchema schema ? schema.adaptSource(source) : source;
    }

    /** Returns null if the plan is one of a shared catalog. */
    @Nullable
    UncommittedSchema findUncommittedSchema(Catalog stored) {
        return privateCatalog == null ? null : new UncommittedSchema(privateCatalog, stored);
    }

    /** Returns the table that the statement writes, or null for a query. */
    public @Nullable TableDefinition getTargetTable() {
        return targetTable;
    }

    /** Returns the table that the row {@code output} of the plan changes if it belongs to a write in WITH, and otherwise null. */
    @Nullable
    TableDefinition findPartTable(Row output) {
        return !partTables.isEmpty() && output.get(StatementPlan.Write.PART_INDEX) instanceof Long index
                ? partTables.get(index.intValue())
                : null;
    }

    /** Returns whether several of the statement's own writes, those in WITH included, have the table {@code tableId}. */
    boolean writesTableTwice(int tableId) {
        int count = targetTable != null && targetTable.id() == tableId ? 1 : 0;
        for (TableDefinition table : partTables) {
            count += table.id() == tableId ? 1 : 0;
        }
        return count > 1;
    }

    /** Returns the target, and the tables that writes in WITH and cascades may change. */
    public List<TableDefinition> listWrittenTables() {
        return writtenTables;
    }

    /** Returns null unless the statement can violate a foreign key, or trigger its actions. */
    public @Nullable ReferenceRules getReferenceRules() {
        return referenceRules;
    }

    /** Returns false if the changes and the result rows are the same at every timestamp. */
    public boolean readsTables() {
        return readsTables;
    }

    /** Returns the settings that evaluation reads from the statement context. */
    public Set<String> getSettingNames() {
        return settingNames;
    }

    public List<String> getSystemRelationNames() {
        return systemRelationNames;
    }

    public Set<Integer> getSequenceIds() {
        return sequenceIds;
    }

    /** Returns whether concurrent writes can add or retract rows that take sequence values. */
    boolean numbersStoredRows() {
        return numbersStoredRows;
    }

    public boolean usesSequence(int sequenceId) {
        return sequenceIds.contains(sequenceId);
    }

    public WriteStrategy getWriteStrategy() {
        return writeStrategy;
    }

    /** Returns null unless the statement is a write that can be folded by row. */
    public @Nullable RowShape getRowShape() {
        return rowShape;
    }

    /** Returns whether the statement is a DELETE of all rows of its scan that changes no other table and returns no rows. */
    boolean deletesScannedRows() {
        return writeStrategy instanceof WriteStrategy.InPlace
                && plan.source() instanceof Plan.Project outputs
                && outputs.input() instanceof Plan.Scan
                && outputs.expressions().get(StatementPlan.Write.NEW_ROW) instanceof Expression.Constant newRow
                && newRow.value() == null
                && !returnsRows()
                && Objects.requireNonNull(targetTable).kind() == TableKind.BASE
                && getUniqueConstraints().isEmpty();
    }

    /** Returns whether the statement calls {@code pg_sleep}, which only its session may do. */
    public boolean callsSleep() {
        return callsSleep;
    }

    /** Returns whether the result depends on nothing but the parameters and the tables, and evaluating it has no effect. */
    public boolean isDeterministic() {
        return deterministic;
    }

    /** Returns whether two executions on one state may differ, because of the time, random values or the session's sequence values. */
    public boolean variesBySubmission() {
        return variesBySubmission;
    }

    /** Returns whether the statement is a query that only filters and projects one scan. */
    public boolean isSingleScanQuery() {
        return singleScanQuery;
    }

    /** Returns whether the workers will likely return few rows: the statement reads by equality, or only sums one scan. */
    public boolean readsFewRows() {
        return readsFewRows;
    }

    /** Returns whether the statement reads only by primary key, and writes only those rows or the ones in its text. */
    public boolean isPointAccess() {
        return pointAccess;
    }

    /** Returns null unless the statement is a query that may need no dataflow. */
    public @Nullable KeyQuery findKeyQuery() {
        return keyQuery;
    }

    /** Returns false for a write without a RETURNING clause. */
    public boolean returnsRows() {
        return targetTable == null || !listResultTypes(plan).isEmpty();
    }

    /** Returns a hash of the column types of the result rows, or 0 if there are no columns. Outcomes store it. */
    public int getResultTypeHash() {
        return resultTypeHash;
    }

    public Bytes getEncoded() {
        Bytes result = encoded;
        if (result == null) {
            result = Bytes.wrap(CODEC.encode(plan));
            encoded = result;
        }
        return result;
    }

    public PlanDigest getDigest() {
        PlanDigest result = digest;
        if (result == null) {
            result = PlanDigest.compute(getEncoded());
            digest = result;
        }
        return result;
    }

    /** Returns whether a change set computed with this plan is also one of {@code other}, which is from a later catalog. */
    public boolean isEquivalent(ExecutablePlan other) {
        return plan.equals(other.plan) && hasSameConstraints(other);
    }

    /** The same for one execution with {@code context}. The plans may differ in the names that it does not look up. */
    public boolean isEquivalent(ExecutablePlan other, StatementContext context) {
        return resolveLookUps(context).equals(other.resolveLookUps(context)) && hasSameConstraints(other);
    }

    private StatementPlan resolveLookUps(StatementContext context) {
        return plan.withSource(ObjectIdentifiers.resolveLookUps(plan.source(), context));
    }

    private boolean hasSameConstraints(ExecutablePlan other) {
        return getUniqueConstraints().equals(other.getUniqueConstraints())
                && ReferenceRules.areEquivalent(referenceRules, other.referenceRules)
                && other.partlyPublishedTables.stream().allMatch(this::recordsOperations);
    }

    /** Returns whether an evaluation of this plan keeps what {@link StatementOperations} needs for a partial publication of {@code table}. */
    private boolean recordsOperations(TableDefinition table) {
        return partlyPublishedTables.stream().anyMatch(published -> published.id() == table.id())
                || !PossibleWrites.analyzePlan(this, table).mayChangeKey();
    }

    List<TableDefinition.UniqueConstraint> getUniqueConstraints() {
        return writtenTables.stream()
                .flatMap(table -> table.uniqueConstraints().stream())
                .toList();
    }

    private static boolean mayYieldManyRows(Plan node, Catalog catalog) {
        return switch (node) {
            case Plan.Scan scan ->
                !scan.access()
                        .getEqualityColumns()
                        .containsAll(catalog.getTable(scan.tableId()).primaryKey());
            case Plan.FlatMap _, Plan.ViewScan _, Plan.Input _ -> true;
            default -> false;
        };
    }

    private static boolean variesByExecution(Plan node) {
        return node instanceof Plan.SystemScan
                || node instanceof Plan.Ordinal
                || node instanceof Plan.Input
                || Plans.listOwnExpressions(node).stream()
                        .anyMatch(expression -> Expressions.containsNode(expression, Intrinsics::readsTimeOrSeed));
    }

    private static boolean isTotal(Plan source) {
        return LinearPlan.collapse(source).source() instanceof Plan.Aggregate aggregate
                && LinearPlan.collapse(aggregate.input()).source() instanceof Plan.Scan
                && AggregateLayout.of(aggregate).keys().isEmpty();
    }

    private static List<SqlType> listResultTypes(StatementPlan plan) {
        return plan instanceof StatementPlan.Write write
                ? write.returningTypes()
                : plan.source().types();
    }

    private static int hashTypes(List<SqlType> types) {
        if (types.isEmpty()) {
            return 0;
        }
        Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
        types.forEach(type -> hasher.putInt(type.kind().getOid()).putBoolean(type.isArray()));
        return hasher.hash().asInt();
    }
}
