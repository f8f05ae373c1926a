package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.Sockets;
import dev.tidemark.transport.loop.CarrierLoop;
import dev.tidemark.transport.loop.CarrierLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrontierWaitersTest {
    private final FrontierWaiters waiters = new FrontierWaiters();
    private final CompletableFuture<Thread> actionThread = new CompletableFuture<>();

    @Test
    void actionContinuesOnItsEventLoop() {
        CarrierLoopGroup loops = new CarrierLoopGroup("test-loop", 1, Sockets.createIoHandlerFactory());
        try {
            Thread loopThread = CompletableFuture.supplyAsync(this::addWaiter, (CarrierLoop) loops.next())
                    .join();
            waiters.setFrontier(1);
            assertThat(actionThread).isNotDone();

            waiters.setFrontier(2);

            assertThat(actionThread.join()).isSameAs(loopThread);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Test
    void actionWithoutEventLoopRunsOnTheReleasingThread() {
        CompletableFuture.supplyAsync(this::addWaiter).join();

        waiters.setFrontier(2);

        assertThat(actionThread).isCompletedWithValue(Thread.currentThread());
    }

    private Thread addWaiter() {
        waiters.runWhenApplied(
                2,
                () -> actionThread.complete(Thread.currentThread()),
                reason -> actionThread.completeExceptionally(new AssertionError(reason)));
        return Thread.currentThread();
    }
}
