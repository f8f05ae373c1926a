package dev.tidemark.worker.partition;

import dev.tidemark.core.ThreadScheduling;
import java.util.concurrent.ThreadFactory;

/** Creates the threads of scans, sorts and merges, which yield their processors to the threads of small statements. */
public final class BulkThreads {
    private BulkThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> factory.newThread(() -> {
            ThreadScheduling.markBulk();
            task.run();
        });
    }
}
