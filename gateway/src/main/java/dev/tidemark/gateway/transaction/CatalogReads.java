package dev.tidemark.gateway.transaction;

import com.google.common.base.Suppliers;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.ResultDigest;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.CatalogDependencies;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DraftTables;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What the statements of one {@link StepEvaluator} have read from the tables of {@code pg_catalog}. A read holds under another catalog if
 * each largest part of its plan that depends only on those tables gives the same rows, so unrelated DDL invalidates none. For one thread.
 */
final class CatalogReads {
    /** Each is evaluated again after any DDL. */
    private static final int MAX_READ_COUNT = 1_000;

    private final TransactionState state;
    private final List<Read> reads = new ArrayList<>(0);

    /** Whether a read was not retained, so that only the same definitions are valid. */
    private boolean isIncomplete;

    /** {@code editResolver} applies the transaction's DDL before {@code statement}. {@code results} are those of the parts of its plan. */
    record Read(Statement statement, UnaryOperator<Catalog> editResolver, Supplier<List<Object>> results) {}

    CatalogReads(TransactionState state) {
        this.state = state;
    }

    /** Returns the read of {@code statement}, which runs {@code plan} on the catalog tables of {@code readCatalog}. It evaluates nothing yet. */
    Read createRead(Statement statement, ExecutablePlan plan, Catalog readCatalog) {
        return new Read(
                statement,
                state.getOptions().systemRelations().getEditResolver(),
                Suppliers.memoize(() -> evaluateParts(statement, plan, readCatalog)));
    }

    /** {@code mayRetain} is whether there is memory to keep the statement of {@code read}. */
    void addRead(Read read, boolean mayRetain) {
        isIncomplete |= !mayRetain || reads.size() == MAX_READ_COUNT;
        if (!isIncomplete) {
            reads.add(read);
        }
    }

    /** Returns whether the reads, which hold under the shared catalog {@code current}, also hold under {@code later}. */
    boolean areValid(Catalog current, Catalog later) {
        return (reads.isEmpty() && !isIncomplete)
                || DraftTables.haveSameDefinitions(current, later)
                || (!isIncomplete && reads.stream().allMatch(read -> isValid(read, later)));
    }

    /** Returns whether {@code read} holds under {@code shared}. */
    boolean isValid(Read read, Catalog shared) {
        ExecutablePlan plan;
        Catalog resolved;
        try {
            plan = read.statement().planner().apply(shared);
            resolved = read.editResolver().apply(shared);
        } catch (SqlException e) {
            e.throwIfAbort();
            return false;
        }
        return evaluateParts(read.statement(), plan, resolved)
                .equals(read.results().get());
    }

    /** Returns the digest or the error of each part of {@code plan}. */
    private List<Object> evaluateParts(Statement statement, ExecutablePlan plan, Catalog catalog) {
        List<Plan> parts = new ArrayList<>();
        collectParts(plan.getPlan().source(), parts);
        return parts.stream()
                .map(part -> evaluatePart(statement, part, catalog))
                .toList();
    }

    private void collectParts(Plan plan, List<Plan> parts) {
        if (Plans.containsNode(plan, this::dependsOnMore) || Plans.callsSleep(plan)) {
            Plans.getInputs(plan).forEach(input -> collectParts(input, parts));
        } else if (Plans.containsNode(plan, Plan.SystemScan.class::isInstance)) {
            parts.add(plan);
        }
    }

    private boolean dependsOnMore(Plan node) {
        return switch (node) {
            case Plan.SystemScan scan -> state.getOptions().systemRelations().findCatalogTable(scan.name()) == null;
            case Plan.Ordinal ordinal -> ordinal.sequenceId() != null;
            case Plan.Scan _, Plan.ViewScan _, Plan.Input _ -> true;
            default -> false;
        };
    }

    private Object evaluatePart(Statement statement, Plan part, Catalog catalog) {
        ExecutablePlan query = ExecutablePlan.compile(
                new StatementPlan.Query(part, List.of(), part.types().size()), catalog);
        ResultDigest[] digest = {ResultDigest.EMPTY};
        try {
            state.openCursor(query, statement, state.getSource(), null, () -> catalog)
                    .drain(update -> digest[0] = digest[0].addRow(update.row(), update.diff()));
            return digest[0];
        } catch (SqlException e) {
            if (!CatalogDependencies.isValidated(e.getError())) {
                throw e;
            }
            return e.getError();
        }
    }
}
