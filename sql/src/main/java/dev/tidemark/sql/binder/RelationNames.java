package dev.tidemark.sql.binder;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up users' relations and columns by name. */
public final class RelationNames {
    private RelationNames() {}

    public static @Nullable TableDefinition findTable(Catalog catalog, QualifiedName name) {
        return !name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                ? null
                : catalog.tables().values().stream()
                        .filter(table ->
                                table.kind() == TableKind.BASE && table.name().equals(name.name()))
                        .findAny()
                        .orElse(null);
    }

    public static @Nullable ViewDefinition findView(Catalog catalog, QualifiedName name) {
        return !name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                ? null
                : catalog.views().values().stream()
                        .filter(view -> view.name().equals(name.name()))
                        .findAny()
                        .orElse(null);
    }

    public static TableDefinition getTable(Catalog catalog, QualifiedName name) {
        TableDefinition table = findTable(catalog, name);
        if (table != null) {
            return table;
        }
        if (findView(catalog, name) != null) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
        }
        throw SqlError.of(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist")
                .withPosition(name.position())
                .toException();
    }

    /** Returns the position of the visible column {@code name}, or -1. */
    public static int findColumn(TableDefinition table, String name) {
        return Iterables.indexOf(
                table.columns(), column -> !column.hidden() && column.name().equals(name));
    }

    public static int getColumn(TableDefinition table, String name) {
        int position = findColumn(table, name);
        if (position < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
        }
        return position;
    }

    /** Returns the positions of {@code names}, which must be distinct, or of all visible columns if there are none. */
    public static List<Integer> getColumns(TableDefinition table, List<String> names) {
        if (names.isEmpty()) {
            return IntStream.range(0, table.columns().size())
                    .filter(position -> !table.columns().get(position).hidden())
                    .boxed()
                    .toList();
        }
        checkDistinctColumns(names);
        return names.stream().map(name -> getColumn(table, name)).toList();
    }

    public static void checkDistinctColumns(List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
        }
    }
}
