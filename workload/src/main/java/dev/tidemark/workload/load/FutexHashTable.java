package dev.tidemark.workload.load;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * The kernel's hash table of this process's blocked threads. Linux 6.17 and later size it by the processor count, so with thousands of
 * sleeping sessions each wake-up scans a long chain. See journal/load-generator.md.
 */
public final class FutexHashTable {
    private static final int PR_FUTEX_HASH = 78;
    private static final long PR_FUTEX_HASH_SET_SLOTS = 1;

    /** A power of two. Each slot takes 64 bytes. */
    private static final long SLOT_COUNT = 16_384;

    private FutexHashTable() {}

    /** Affects only speed. Earlier kernels have one global table, and reject the call with EINVAL. */
    @SuppressWarnings("restricted")
    public static void enlargeTable() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("prctl"),
                            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(PR_FUTEX_HASH, PR_FUTEX_HASH_SET_SLOTS, SLOT_COUNT, 0L, 0L);
        } catch (Throwable e) {
            throw new LinkageError("calling prctl failed", e);
        }
    }
}
