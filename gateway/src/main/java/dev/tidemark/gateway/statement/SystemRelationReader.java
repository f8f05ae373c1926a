package dev.tidemark.gateway.statement;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes the current rows of a system relation from its name and arguments, unless it is a {@linkplain #findCatalogTable catalog table}. */
@FunctionalInterface
public interface SystemRelationReader extends BiFunction<String, Row, List<Row>> {
    /** Returns what computes the rows of the relation {@code name} from nothing but a catalog, or null if they depend on more. */
    default @Nullable Function<Catalog, List<Row>> findCatalogTable(String name) {
        return null;
    }

    /** Returns the rows of any system relation. Only a catalog table calls {@code readCatalog}. */
    default List<Row> readRelation(String name, Row arguments, Supplier<Catalog> readCatalog) {
        return findCatalogTable(name) instanceof Function<Catalog, List<Row>> table
                ? table.apply(readCatalog.get())
                : apply(name, arguments);
    }

    /** Returns what applies the DDL that the session's transaction has run so far to a shared catalog. */
    default UnaryOperator<Catalog> getEditResolver() {
        return UnaryOperator.identity();
    }
}
