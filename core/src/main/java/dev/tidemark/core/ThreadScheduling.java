package dev.tidemark.core;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux how to schedule the calling platform thread and the threads that it starts later. Since Linux 6.12, a thread that
 * wakes up preempts one with a longer time slice at once, instead of after up to 3 ms. The slice does not change a thread's share.
 */
public final class ThreadScheduling {
    /** The shortest that Linux accepts. */
    public static final Duration INTERACTIVE_SLICE = Duration.ofNanos(100_000);

    public static final Duration BULK_SLICE = Duration.ofMillis(20);

    /** A third of the normal weight. With much less, a preempted thread would delay safepoints and staged commits. */
    public static final int BULK_NICE_INCREMENT = 5;

    /** Two thirds of the normal weight. */
    public static final int PRIORITY_BULK_NICE_INCREMENT = 2;

    /** The C library has a function for {@code sched_setattr} only since glibc 2.41. */
    private static final @Nullable Long SCHED_SETATTR =
            Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

    // The layout of struct sched_attr.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD_ID = 0;
    private static final NativeFunction SYSCALL = new NativeFunction("syscall", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT);
    private static final NativeFunction GET_PRIORITY = new NativeFunction("getpriority", JAVA_INT, JAVA_INT);
    private static final NativeFunction GET_POLICY = new NativeFunction("sched_getscheduler", JAVA_INT);

    private ThreadScheduling() {}

    /** For threads that run briefly, and for which a small statement may wait. */
    public static void markInteractive() {
        setAttributes(INTERACTIVE_SLICE, 0);
    }

    /** For threads that scan, sort or merge. */
    public static void markBulk() {
        setAttributes(BULK_SLICE, BULK_NICE_INCREMENT);
    }

    /** For threads that scan or sort for a short statement, or for one that must keep up with other writes. */
    public static void markPriorityBulk() {
        setAttributes(BULK_SLICE, PRIORITY_BULK_NICE_INCREMENT);
    }

    /** Keeps the policy and the nice value of the process as the base. A refusal affects only speed, and is ignored. */
    private static void setAttributes(Duration slice, int niceIncrement) {
        if (SCHED_SETATTR == null) {
            return;
        }
        int processId = (int) ProcessHandle.current().pid();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, GET_POLICY.invoke(processId));
            attributes.set(JAVA_INT, NICE_OFFSET, GET_PRIORITY.invoke(PRIO_PROCESS, processId) + niceIncrement);
            attributes.set(JAVA_LONG, SLICE_OFFSET, slice.toNanos());
            SYSCALL.invoke(SCHED_SETATTR, CALLING_THREAD_ID, attributes, 0);
        }
    }
}
