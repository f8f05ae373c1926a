package dev.tidemark.gateway.transaction;

import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.SplittableRandom;

/** Draws the statements of a simulation that depend on what they read. */
interface OperationSource {
    /** Uses only the tables of {@link LedgerModel#SCHEMA}. */
    OperationSource TABLES = new OperationSource() {};

    default Operation drawQuery(SplittableRandom random) {
        return LedgerModel.drawQuery(random);
    }

    /** Draws a query of any shape, or if {@code isIndexed} a look-up in one table. */
    default Operation drawQuery(SplittableRandom random, boolean isIndexed) {
        return LedgerModel.drawQuery(random, isIndexed);
    }

    default Operation drawReadDependentWrite(SplittableRandom random) {
        return LedgerModel.drawReadDependentWrite(random);
    }
}
