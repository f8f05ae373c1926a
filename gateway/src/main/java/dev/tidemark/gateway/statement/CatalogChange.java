package dev.tidemark.gateway.statement;

import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One step of a DDL statement.
 *
 * @param catalog replaces the catalog, atomically with {@code writes}
 * @param signature that of the statement, which the outcome of a request id records
 * @param rebaser applies the step to a later catalog. Its result is empty unless the step has the same {@code writes} there.
 */
public record CatalogChange(
        Catalog catalog,
        List<Statement> writes,
        TransactionId id,
        OutcomeSignature signature,
        Function<Catalog, Optional<Catalog>> rebaser,
        @Nullable LockingSession session) {
    public boolean followsCatalog(Catalog latest) {
        return latest.version() + 1 == catalog.version();
    }

    /** Returns this change with a catalog that is the successor of {@code latest}, or empty if the step must be repeated. */
    public Optional<CatalogChange> rebaseOnto(Catalog latest) {
        return followsCatalog(latest)
                ? Optional.of(this)
                : rebaser.apply(latest)
                        .map(rebased -> new CatalogChange(rebased, writes, id, signature, rebaser, session));
    }
}
