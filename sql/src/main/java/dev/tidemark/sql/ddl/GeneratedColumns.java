package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules for defining generated columns, and for changing the columns that they read. */
final class GeneratedColumns {
    private GeneratedColumns() {}

    /** Returns {@code table} with the expressions of those of {@code specifications} that are generated. It must have their columns. */
    static TableDefinition bindGenerations(
            TableDefinition table, List<Definition.ColumnSpecification> specifications, Binder binder) {
        TableDefinition result = table;
        for (Definition.ColumnSpecification specification : specifications) {
            if (specification.generation() instanceof ExpressionNode node) {
                int position = RelationNames.getColumn(table, specification.name());
                ColumnDefinition column = table.columns().get(position);
                result = result.withColumn(position, column.withGeneration(binder.bindGeneration(node, table, column)));
            }
        }
        for (int position = 0; position < result.columns().size(); position++) {
            if (result.columns().get(position).isGenerated() && findReader(result, List.of(position)) != null) {
                throw new SqlException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "cannot use generated column \""
                                + result.columns().get(position).name() + "\" in column generation expression");
            }
        }
        return result;
    }

    static void checkMayChangeType(TableDefinition table, int position) {
        if (isInvolved(table, List.of(position))) {
            throw SqlException.createUnsupported("changing the type of a generated column, or of one that it reads,");
        }
    }

    static void checkMayDrop(TableDefinition table, int position, boolean cascade) {
        if (findReader(table, List.of(position)) instanceof ColumnDefinition reader) {
            throw SqlError.of(
                            cascade ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "generated column \"" + reader.name() + "\" reads column \""
                                    + table.columns().get(position).name() + "\"")
                    .withHint("Drop the generated column first.")
                    .toException();
        }
    }

    /** An action of a foreign key assigns its columns without computing the others again. */
    static void checkActions(ForeignKey key, TableDefinition child) {
        if ((key.onUpdate().changesChildren() || key.onDelete() == ForeignKey.ReferentialAction.SET_NULL)
                && isInvolved(child, key.columns())) {
            throw SqlException.createUnsupported(
                    "a foreign key whose action assigns a generated column, or one that it reads,");
        }
    }

    private static boolean isInvolved(TableDefinition table, List<Integer> positions) {
        return positions.stream()
                        .anyMatch(position -> table.columns().get(position).isGenerated())
                || findReader(table, positions) != null;
    }

    private static @Nullable ColumnDefinition findReader(TableDefinition table, List<Integer> positions) {
        return table.columns().stream()
                .filter(column -> column.isGeneratedFrom(positions))
                .findFirst()
                .orElse(null);
    }
}
