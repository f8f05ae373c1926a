package dev.tidemark.worker.partition;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the threads of scans, sorts and merges. On Linux they have a higher nice value than their process, so that the
 * threads of small statements get a processor sooner. A thread that one of them starts inherits that value.
 */
public final class BulkThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkThreads.class);

    /** A third of the normal weight. With much less, a preempted thread would delay safepoints and staged commits. */
    static final int NICE_INCREMENT = 5;

    private static final int PRIO_PROCESS = 0;

    /** On Linux this id selects the calling thread; elsewhere it would select the whole process. */
    private static final int CALLING_THREAD_ID = 0;

    private BulkThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> factory.newThread(() -> {
            if ("Linux".equals(System.getProperty("os.name"))) {
                lowerPriority();
            }
            task.run();
        });
    }

    private static void lowerPriority() {
        try {
            int processId = (int) ProcessHandle.current().pid();
            int processNice = (int) findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, processId);
            int result =
                    (int) findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                            .invokeExact(PRIO_PROCESS, CALLING_THREAD_ID, processNice + NICE_INCREMENT);
            if (result != 0) {
                LOGGER.debug("setpriority failed, so this thread keeps its priority");
            }
        } catch (Throwable e) {
            LOGGER.warn("cannot call setpriority, so this thread keeps its priority", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
