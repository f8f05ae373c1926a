package dev.tidemark.worker.partition;

import dev.tidemark.core.ThreadScheduling;
import java.util.concurrent.ThreadFactory;

/** Creates the threads of scans, sorts and merges, which yield their processors to the threads of small statements. */
public final class BulkThreads {
    private BulkThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        return createFactory(namePrefix, ThreadScheduling::markBulk);
    }

    /** Its threads get twice the share of those of {@link #createFactory}. */
    public static ThreadFactory createPriorityFactory(String namePrefix) {
        return createFactory(namePrefix, ThreadScheduling::markPriorityBulk);
    }

    private static ThreadFactory createFactory(String namePrefix, Runnable initializer) {
        ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> factory.newThread(() -> {
            initializer.run();
            task.run();
        });
    }
}
