package dev.tidemark.worker.store;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Calls {@code posix_madvise}, which the JDK does not expose. It does nothing on a platform without that function. */
final class MemoryAdvice {
    private static final int POSIX_MADV_RANDOM = 1;
    private static final @Nullable MethodHandle ADVISE = findFunction();

    private MemoryAdvice() {}

    /** Makes a fault in {@code mapping} read only its own page. A refusal affects only speed, and is ignored. */
    static void disableReadAhead(MemorySegment mapping) {
        try {
            if (ADVISE != null) {
                ADVISE.invoke(mapping, mapping.byteSize(), POSIX_MADV_RANDOM);
            }
        } catch (Throwable e) {
            throw new LinkageError("calling posix_madvise failed", e);
        }
    }

    @SuppressWarnings("restricted") // The descriptor matches the declaration in POSIX.
    private static @Nullable MethodHandle findFunction() {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(
                ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
        return linker.defaultLookup()
                .find("posix_madvise")
                .map(function -> linker.downcallHandle(function, descriptor))
                .orElse(null);
    }
}
