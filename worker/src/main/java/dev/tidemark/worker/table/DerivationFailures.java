package dev.tidemark.worker.table;

import dev.tidemark.worker.store.CorruptDataException;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;

/**
 * Classifies the failures of deriving an index or accumulation. One that an expression or a value causes only stops that
 * keyspace. It is never stored as the error of a row, because a stack overflow depends on the thread and on the JIT compiler,
 * so that replicas would differ and the retraction of the row would not cancel it.
 */
final class DerivationFailures {
    private DerivationFailures() {}

    /** Rethrows {@code failure} if it concerns the files of the replica. */
    static void throwIfStorageFailure(Throwable failure) {
        if (failure instanceof UncheckedIOException
                || failure instanceof CorruptDataException
                || failure instanceof CancellationException) {
            throw (RuntimeException) failure;
        }
    }
}
