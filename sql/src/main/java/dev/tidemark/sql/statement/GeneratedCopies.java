package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.List;

/** Leaves generated columns out of COPY, in both directions, so that its output can be loaded again. */
final class GeneratedCopies {
    private GeneratedCopies() {}

    /** Returns the positions of the columns {@code names} of COPY FROM, or of all that it can load if there are none. */
    static List<Integer> listColumns(TableDefinition table, List<String> names) {
        List<Integer> positions = RelationNames.getColumns(table, names).stream()
                .filter(position -> !table.columns().get(position).isGenerated())
                .toList();
        if (positions.size() < names.size()) {
            throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, "generated columns cannot be used in COPY");
        }
        return positions;
    }

    static QueryNode selectSource(Catalog catalog, DataStatement.CopyOut copy) {
        return copy.wholeTable() instanceof QualifiedName name
                        && RelationNames.findTable(catalog, name) instanceof TableDefinition table
                        && table.columns().stream().anyMatch(ColumnDefinition::isGenerated)
                ? QueryNode.selectFrom(
                        name,
                        listColumns(table, List.of()).stream()
                                .map(position -> table.columns().get(position).name())
                                .toList())
                : copy.query();
    }
}
