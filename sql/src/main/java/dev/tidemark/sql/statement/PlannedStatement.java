package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.plan.Probe;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is bound to one catalog version. It is immutable, so sessions may share it.
 *
 * @param parameterTypes the declared or inferred type of every parameter
 * @param columns the columns of the rows that the client receives, or null if the statement returns no rows
 * @param namedColumns for each table and view that it reads by name, the positions of the table columns that it names
 * @param dependsOnCatalog whether another catalog could give it another meaning
 * @param looksUpNames whether it casts anything but a literal to {@code regclass}, as {@code to_regclass} does
 * @param locks what its locking clauses cover
 * @param callsSystemFunction whether it calls one, whose side effects no rollback undoes
 * @param probes what an execution can evaluate to get a better plan; empty if the plan is the best for any data
 * @param privileges what its user needs, by relation id. A view reads, and a foreign key checks and cascades, without any.
 */
public record PlannedStatement(
        Action action,
        List<SqlType> parameterTypes,
        @Nullable List<ResultColumn> columns,
        Map<Integer, Set<Integer>> namedColumns,
        boolean dependsOnCatalog,
        boolean looksUpNames,
        List<LockPlan> locks,
        boolean callsSystemFunction,
        List<Probe> probes,
        Map<Integer, Set<Privilege>> privileges) {
    /** Creates a statement that names no relation when it is planned. */
    public PlannedStatement(Action action, List<SqlType> parameterTypes, @Nullable List<ResultColumn> columns) {
        this(action, parameterTypes, columns, Map.of(), false, false, List.of(), false, List.of(), Map.of());
    }
}
