package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;

/**
 * The last step of a DDL statement.
 *
 * @param catalog replaces the catalog, atomically with {@code writes}
 * @param digest that of the statement, which the outcome of a request id records
 */
public record FinalDdlStep(Catalog catalog, List<Statement> writes, TransactionId id, long digest) {}
