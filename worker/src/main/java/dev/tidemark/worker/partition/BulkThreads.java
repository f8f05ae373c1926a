package dev.tidemark.worker.partition;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tidemark.core.NativeFunction;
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

    private static final NativeFunction GET_PRIORITY = new NativeFunction("getpriority", JAVA_INT, JAVA_INT);
    private static final NativeFunction SET_PRIORITY = new NativeFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    private BulkThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> factory.newThread(() -> {
            lowerPriority();
            task.run();
        });
    }

    private static void lowerPriority() {
        int processNice =
                GET_PRIORITY.invoke(PRIO_PROCESS, (int) ProcessHandle.current().pid());
        if (SET_PRIORITY.invoke(PRIO_PROCESS, CALLING_THREAD_ID, processNice + NICE_INCREMENT) != 0) {
            LOGGER.debug("setpriority failed, so this thread keeps its priority");
        }
    }
}
