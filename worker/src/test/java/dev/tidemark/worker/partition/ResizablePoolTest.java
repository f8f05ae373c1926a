package dev.tidemark.worker.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ResizablePoolTest {
    @Test
    void removingTheLimitStartsTheQueuedTasks() {
        Semaphore started = new Semaphore(0);
        CompletableFuture<Boolean> mayFinish = new CompletableFuture<>();
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (ResizablePool pool = new ResizablePool("test-", 4, 4)) {
            pool.setLimited(true);
            for (int index = 0; index < 8; index++) {
                pool.execute(() -> {
                    threads.add(Thread.currentThread());
                    started.release();
                });
            }
            started.acquireUninterruptibly(8);
            assertThat(threads).hasSize(1);

            for (int index = 0; index < 4; index++) {
                pool.execute(() -> {
                    threads.add(Thread.currentThread());
                    started.release();
                    mayFinish.join();
                });
            }
            started.acquireUninterruptibly();
            pool.setLimited(false);
            started.acquireUninterruptibly(3);
            mayFinish.complete(true);
            assertThat(threads).hasSize(4);
        }
    }
}
