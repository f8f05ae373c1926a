package dev.tidemark.worker.store;

import dev.tidemark.core.NativeFunction;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Tells the operating system how a mapping is read. */
final class MemoryAdvice {
    private static final int POSIX_MADV_RANDOM = 1;
    private static final NativeFunction ADVISE =
            new NativeFunction("posix_madvise", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);

    private MemoryAdvice() {}

    /** Makes a fault in {@code mapping} read only its own page. A refusal affects only speed, and is ignored. */
    static void disableReadAhead(MemorySegment mapping) {
        ADVISE.invoke(mapping, mapping.byteSize(), POSIX_MADV_RANDOM);
    }
}
