package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.ReturnedTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes in the WITH clause of one statement. The other parts read the RETURNING rows of each as a table that is not stored. */
public final class WriteParts {
    private final BindContext context;
    private final List<BoundPart> parts = new ArrayList<>();
    private final Set<Integer> conflictTableIds = new HashSet<>();

    public record BoundPart(DataStatement node, BoundWrite write, StatementPlan.Part part) {}

    WriteParts(BindContext context) {
        this.context = context;
    }

    /** Returns the RETURNING rows of {@code node}. Binding it again replaces the earlier result. */
    BoundQuery bindPart(DataStatement node, Scope scope) {
        BoundWrite write = new Binder(context).bindWrite(node, scope);
        parts.removeIf(part -> part.node() == node);
        int returnedTableId =
                parts.stream().mapToInt(bound -> bound.part().returnedTableId()).reduce(0, Math::min) - 1;
        StatementPlan.Part part = new StatementPlan.Part(write.tableId(), returnedTableId, write.listReturningTypes());
        parts.add(new BoundPart(node, write, part));
        if (write.returning() == null) {
            return BoundQuery.of(Relation.UNIT);
        }
        Relation.Scan scan = context.getPlanning().createScan(ReturnedTables.defineTable(part, context.getCatalog()));
        return BoundQuery.of(
                new Projection(
                        new Relation.Sort(
                                scan,
                                Relations.createOrder(List.of(scan.columns().getLast()))),
                        scan.columns().subList(0, part.returnedTypes().size())),
                write.returning().stream().map(ResultColumn::name).toList());
    }

    /** Records that an ON CONFLICT clause reads the table {@code tableId}. PostgreSQL lets it see the other parts' writes. */
    void addConflictTable(int tableId) {
        conflictTableIds.add(tableId);
    }

    public List<BoundPart> listParts() {
        return parts;
    }

    /**
     * Refuses parts that could write the same row twice, which PostgreSQL resolves unpredictably.
     *
     * @param main the statement after the WITH clause, unless that is a query
     */
    public void checkDisjoint(@Nullable BoundWrite main) {
        Set<Integer> tableIds = new HashSet<>();
        for (BoundWrite write : Stream.concat(parts.stream().map(BoundPart::write), Stream.ofNullable(main))
                .toList()) {
            TableDefinition table = context.getCatalog().getTable(write.tableId());
            // Each part numbers its hidden row ids by itself.
            boolean isExclusive = write.changesExistingRows()
                    || conflictTableIds.contains(table.id())
                    || !ObjectIds.hasDeclaredPrimaryKey(table);
            if (isExclusive && !tableIds.add(table.id())) {
                throw SqlException.createUnsupported(
                        "a second write of table \"" + table.name()
                                + "\" in one statement, unless that is a plain INSERT into a table with a primary key and no write of it has ON CONFLICT,");
            }
        }
    }
}
