package dev.tidemark.worker.store;

import java.nio.file.Path;

/**
 * Turns a failed access to a mapped file, which was truncated or whose disk cannot read it, into a {@link CorruptDataException}.
 *
 * <p>Compiled code continues after such an access with arbitrary bytes, and HotSpot throws the {@link InternalError} at a later safepoint poll
 * or return from a native method. So each access is followed by a checksum, and a mismatch by {@link #throwPendingError}, all in one
 * {@code try} block that changes no shared state.
 */
final class MappingFaults {
    private MappingFaults() {}

    /** Throws the {@link InternalError} of an earlier access by this thread, if there is one. */
    static void throwPendingError() {
        // Any native method that the compiler does not replace has this effect.
        boolean _ = Thread.holdsLock(MappingFaults.class);
    }

    static CorruptDataException createException(Path file, InternalError fault) {
        return new CorruptDataException(file, "it is truncated or unreadable: " + fault.getMessage());
    }
}
