package dev.tidemark.sql.pgcatalog;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.value.Texts;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of {@code pg_constraint} for the foreign key {@code key}. */
record ForeignKeyColumns(ForeignKey key, TableDefinition child, TableDefinition parent) {
    /** The columns that are the same for all other constraints. */
    static final String DECLARATIONS =
            "condeferrable bool, condeferred bool, convalidated bool, confrelid oid, confupdtype \"char\","
                    + " confdeltype \"char\", confmatchtype \"char\", confkey _int2";

    /** Returns the values of {@link #DECLARATIONS} for another constraint. */
    static @Nullable Object[] listDefaults() {
        return CatalogTable.listValues(false, false, true, 0, "", "", "", null);
    }

    /** Returns the OIDs of all child and parent tables. */
    static Set<Long> collectTableOids(Catalog catalog) {
        return catalog.tables().values().stream()
                .flatMap(table -> table.foreignKeys().stream()
                        .flatMap(key -> Stream.of((long) table.id(), (long) key.parentTableId())))
                .collect(Collectors.toSet());
    }

    /** Returns the values of {@link #DECLARATIONS}. */
    @Nullable
    Object[] listValues() {
        return CatalogTable.listValues(
                key.isDeferrable(),
                key.deferral() == ForeignKey.Deferral.INITIALLY_DEFERRED,
                key.validated(),
                parent.id(),
                getCode(key.onUpdate()),
                getCode(key.onDelete()),
                "s",
                convertPositions(parent, key.parentColumns()));
    }

    Row getAttributeNumbers() {
        return convertPositions(child, key.columns());
    }

    /** Returns the OID of the referenced index. */
    long getIndexOid() {
        if (key.references(parent.primaryKey())) {
            return ObjectIds.getPrimaryKeyOid(parent);
        }
        String name = Objects.requireNonNull(key.findUniqueConstraint(parent)).name();
        return parent.indexes().stream()
                .filter(index -> index.name().equals(name))
                .findFirst()
                .orElseThrow()
                .id();
    }

    String formatDefinition() {
        return "FOREIGN KEY " + formatColumns(child, key.columns()) + " REFERENCES "
                + Texts.quoteIdentifier(parent.name())
                + formatColumns(parent, key.parentColumns())
                + formatAction("UPDATE", key.onUpdate())
                + formatAction("DELETE", key.onDelete())
                + (key.isDeferrable() ? " DEFERRABLE" : "")
                + (key.deferral() == ForeignKey.Deferral.INITIALLY_DEFERRED ? " INITIALLY DEFERRED" : "")
                + (key.validated() ? "" : " NOT VALID");
    }

    private static String formatAction(String event, ForeignKey.ReferentialAction action) {
        return action == ForeignKey.ReferentialAction.NO_ACTION ? "" : " ON " + event + " " + action;
    }

    private static String formatColumns(TableDefinition table, List<Integer> positions) {
        return positions.stream()
                .map(position ->
                        Texts.quoteIdentifier(table.columns().get(position).name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static Row convertPositions(TableDefinition table, List<Integer> positions) {
        return CatalogTable.createRow(positions.stream()
                .map(position -> table.columns().subList(0, position + 1).stream()
                        .filter(column -> !column.hidden())
                        .count()));
    }

    private static String getCode(ForeignKey.ReferentialAction action) {
        return switch (action) {
            case NO_ACTION -> "a";
            case RESTRICT -> "r";
            case CASCADE -> "c";
            case SET_NULL -> "n";
        };
    }
}
