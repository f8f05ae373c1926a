package dev.tidemark.sql.binder;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Set;

/**
 * Records how the meaning of one statement's text depends on columns that its plan does not read: on the absence of a column with
 * one of its names, or on the positions of columns. One thread uses it.
 */
public final class ImplicitReferences {
    private final Set<String> unqualifiedNames = new HashSet<>();
    private final Set<String> shadowingNames = new HashSet<>();
    private boolean usesColumnLists;

    /** Records an unqualified {@code name}. It {@code isShadowing} if it would have another meaning without the column that it resolves to. */
    void noteName(String name, boolean isShadowing) {
        unqualifiedNames.add(name);
        if (isShadowing) {
            shadowingNames.add(name);
        }
    }

    /** Records syntax whose values, and not only whose result columns, depend on which columns a table has. */
    void noteColumnListUse() {
        usesColumnLists = true;
    }

    /** Returns whether the text may have meant something else before a recent change of the columns of {@code table}. */
    public boolean dependsOnColumnList(Catalog catalog, TableDefinition table) {
        return usesColumnLists
                || unqualifiedNames.stream().anyMatch(name -> RetiredNames.isRemovedColumn(catalog, table, name))
                || shadowingNames.stream().anyMatch(name -> RetiredNames.isAddedColumn(catalog, table, name));
    }
}
