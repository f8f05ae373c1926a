package dev.tidemark.sql.function;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;

/** Supplies the catalog to casts to {@code regclass}, and learns how their results depend on it. */
@FunctionalInterface
public interface RelationResolver {
    /** {@code isLiteral} is whether the cast names one relation for good, instead of looking a name or an OID up in each execution. */
    Catalog getCatalog(boolean isLiteral);

    /** Returns the catalog for a result that depends only on its types. */
    default Catalog getTypeCatalog() {
        return getCatalog(false);
    }

    /** Returns the expression for {@code statement_timestamp()}, which depends only on the cluster version. */
    default Expression getStatementStart() {
        return getTypeCatalog().selectStatementStart();
    }

    /** Reports the OID to which a literal has resolved. */
    default void noteLiteral(long oid) {}
}
