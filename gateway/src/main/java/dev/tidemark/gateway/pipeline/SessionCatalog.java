package dev.tidemark.gateway.pipeline;

import dev.tidemark.sql.catalog.Catalog;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The definitions that the next statement of a session sees. For the session's thread only. */
public final class SessionCatalog {
    private @Nullable TransactionCatalog edits;

    /** Returns what turns a shared catalog into that of the next statement. It throws 40001 if the transaction's DDL conflicts with it. */
    public UnaryOperator<Catalog> getResolver() {
        return edits == null ? UnaryOperator.identity() : edits.getResolver();
    }

    /** Applies the result of {@link #getResolver} to {@code shared}. */
    public Catalog resolveCatalog(Catalog shared) {
        return getResolver().apply(shared);
    }

    /** Returns the catalog that the last statement was planned with, or null if that is a shared one. */
    public @Nullable Catalog findPrivateCatalog() {
        return edits == null ? null : edits.findLastCatalog();
    }

    void setEdits(@Nullable TransactionCatalog current) {
        edits = current;
    }
}
