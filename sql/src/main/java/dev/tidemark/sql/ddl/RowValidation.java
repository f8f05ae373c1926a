package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.BoundWrite;
import dev.tidemark.sql.binder.Guards;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the writes that check the existing rows of a table against its new constraints, and store the keys of a new unique one. */
final class RowValidation {
    private static final AggregateCall COUNT = new AggregateCall("count", List.of(), false, null, SqlType.INT8);

    private final TableDefinition original;
    private final List<Expression> violations = new ArrayList<>();
    private final List<Expression> errors = new ArrayList<>();
    private final List<TableDefinition.UniqueConstraint> uniqueConstraints = new ArrayList<>();
    private final List<ForeignKey> foreignKeys = new ArrayList<>();

    RowValidation(TableDefinition original) {
        this.original = original;
    }

    /** The columns of {@code violation} are positions in the changed table. */
    void addViolation(Expression violation, SqlError error) {
        violations.add(violation);
        errors.add(new Expression.Raise(error, null, SqlType.BOOLEAN));
    }

    /** Requires that the expressions of {@code index} fail for no row. */
    void addIndex(TableDefinition.Index index) {
        Expression test = Guards.evaluateIndex(index);
        if (LinearPlan.canFailForAnyRow(test)) {
            violations.add(test);
            errors.add(Expressions.FALSE);
        }
    }

    void addUniqueConstraint(TableDefinition.UniqueConstraint constraint) {
        uniqueConstraints.add(constraint);
    }

    TableDefinition.@Nullable UniqueConstraint findUniqueConstraint(TableDefinition changed) {
        uniqueConstraints.retainAll(changed.uniqueConstraints());
        if (uniqueConstraints.size() > 1) {
            throw SqlException.createUnsupported("adding more than one unique constraint in one statement");
        }
        return uniqueConstraints.isEmpty() ? null : uniqueConstraints.getFirst();
    }

    void addForeignKey(ForeignKey key) {
        foreignKeys.add(key);
    }

    /** {@code catalog} is the one before the change. */
    List<StatementPlan.Write> planWrites(TableDefinition changed, Catalog catalog) {
        return Stream.concat(Stream.ofNullable(planWrite(changed)), planParentChecks(changed, catalog).stream())
                .toList();
    }

    List<StatementPlan.Write> planParentChecks(TableDefinition changed, Catalog catalog) {
        return foreignKeys.stream()
                .map(key -> planParentCheck(key, changed, catalog.getTable(key.parentTableId())))
                .toList();
    }

    /** Returns the {@link DdlStep.Result#violationCounts}: none unless it checks only foreign keys that {@code catalog} already enforces. */
    List<DdlStep.ViolationCount> planOrphanCounts(TableDefinition changed, Catalog catalog) {
        if (findUniqueConstraint(changed) != null
                || !violations.isEmpty()
                || !foreignKeys.stream().allMatch(key -> findEnforcedKey(key).isPresent())) {
            return List.of();
        }
        return foreignKeys.stream()
                .map(key -> {
                    PlanningContext planning = new PlanningContext();
                    Relation orphans = selectOrphans(planning, key, changed, catalog.getTable(key.parentTableId()));
                    return new DdlStep.ViolationCount(
                            new Plan.Aggregate(
                                    new Optimizer(planning).createPlan(orphans, List.of()), List.of(), List.of(COUNT)),
                            findEnforcedKey(key).orElseThrow().unvalidatedId());
                })
                .toList();
    }

    private Optional<ForeignKey> findEnforcedKey(ForeignKey key) {
        return original.foreignKeys().stream()
                .filter(existing -> existing.withValidation().equals(key.withValidation()))
                .findFirst();
    }

    private StatementPlan.Write planParentCheck(ForeignKey key, TableDefinition changed, TableDefinition parent) {
        PlanningContext planning = new PlanningContext();
        // For a count, the workers send each referenced key of a page once, and no other column.
        Expression.Column orphanCount = planning.createColumn(SqlType.INT8);
        Relation orphans = new Relation.Filter(
                new Relation.Aggregate(
                        selectOrphans(planning, key, changed, parent), List.of(), List.of(orphanCount), List.of(COUNT)),
                List.of(new Expression.Comparison(
                        ComparisonOperator.GREATER, orphanCount, new Constant(0L, SqlType.INT8))));
        Expression error = new Expression.Raise(key.createMissingParentError(changed.name()), null, SqlType.RECORD);
        Expression noRow = new Constant(null, SqlType.RECORD);
        return new BoundWrite(original.id(), orphans, List.of(noRow, noRow, error), null, List.of())
                .createPlan(planning);
    }

    private Relation selectOrphans(
            PlanningContext planning, ForeignKey key, TableDefinition changed, TableDefinition parent) {
        Projection references = selectColumns(planning, original, changed, key.columns());
        Projection parents =
                selectColumns(planning, parent, parent.id() == changed.id() ? changed : parent, key.parentColumns());
        return new Relation.Join(
                Plan.JoinKind.ANTI,
                Relations.createFilter(
                        references.relation(), Relations.mapAll(references.columns(), Predicates::createIsNotNull)),
                parents.relation(),
                EquiCondition.equateAll(references.columns(), parents.columns(), false));
    }

    private static Projection selectColumns(
            PlanningContext planning, TableDefinition stored, TableDefinition changed, List<Integer> positions) {
        Relation.Scan scan = planning.createScan(stored);
        return planning.materialize(
                scan, positions.stream().map(listValues(scan, changed)::get).toList());
    }

    /** Returns a row of {@code changed}. {@code scan} reads only the original columns, because workers do not know the new ones yet. */
    private static List<Expression> listValues(Relation.Scan scan, TableDefinition changed) {
        return Relations.concat(
                scan.columns(),
                changed.columns().stream()
                        .skip(scan.columns().size())
                        .map(column -> new Constant(column.missingValue(), column.type()))
                        .toList());
    }

    /** Returns null if there is nothing to check. */
    private StatementPlan.@Nullable Write planWrite(TableDefinition changed) {
        TableDefinition.UniqueConstraint unique = findUniqueConstraint(changed);
        if (unique == null && violations.isEmpty()) {
            return null;
        }
        PlanningContext planning = new PlanningContext();
        Relation.Scan scan = planning.createScan(original);
        List<Expression> row = listValues(scan, changed);
        List<Expression> key = unique == null ? List.of() : unique.listKeyValues(row);
        Expression hasKey = unique == null
                ? Expressions.FALSE
                : Expressions.combineConjuncts(Relations.mapAll(key, Predicates::createIsNotNull));
        Expression predicate = violations.isEmpty()
                ? hasKey
                : new Expression.Case(
                        Relations.mapAll(violations, violation -> Expressions.substituteColumns(violation, row)),
                        errors,
                        hasKey);
        Relation rows = new Relation.Filter(scan, List.of(predicate));
        return (unique == null
                        ? BoundWrite.create(original.id(), rows, null, null)
                        : BoundWrite.create(unique.keyTableId(), rows, null, BoundWrite.createRow(key)))
                .createPlan(planning);
    }
}
