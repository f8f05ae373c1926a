package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.KeyCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The limit is so small that a task stays in its first pause, so no assertion depends on a duration. */
class BackgroundThrottleTest {
    private static final int ROW_COUNT = 100_000;
    private static final int NEGLIGIBLE_LEVEL = -24;

    private final BackgroundThrottle throttle = new BackgroundThrottle(8);
    private final AtomicBoolean isUrgent = new AtomicBoolean();
    private RunDirectory directory;
    private Keyspace keyspace;

    enum Release {
        URGENCY,
        END_OF_FOREGROUND_LOAD,
        BACKLOG,
        LASTING_DEMAND
    }

    @BeforeEach
    void fillKeyspace(@TempDir Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> 0);
        keyspace = new Keyspace(
                directory,
                new KeyspaceOptions(ValueKind.REPLACING, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS),
                List.of(),
                0);
        for (long id = 0; id < ROW_COUNT; id++) {
            keyspace.put(KeyCodec.encode(id).getArray(), 1, new byte[20]);
        }
        throttle.updateLimit(true, NEGLIGIBLE_LEVEL);
    }

    @AfterEach
    void closeDirectory() {
        directory.close();
    }

    @ParameterizedTest
    @EnumSource
    void writerOfRunPausesUntilReleased(Release release) {
        assertPausesUntil(release, this::flushMemtable);
        assertThat(countRows()).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void readerOfRunPausesUntilReleased(Release release) {
        flushMemtable();
        assertPausesUntil(release, () -> assertThat(countRows()).isEqualTo(ROW_COUNT));
    }

    /** Without the bound, the pause would last for a day. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void chargedWorkPausesOtherTasksForABoundedTime() {
        long startNanos = System.nanoTime();
        throttle.callCharged(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
            return true;
        });

        throttle.pauseAfterSlice(System.nanoTime(), 0, () -> false);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
    }

    private void assertPausesUntil(Release release, Runnable task) {
        Thread[] thread = new Thread[1];
        CompletableFuture<Boolean> result = CompletableFuture.supplyAsync(
                () -> throttle.callThrottled(isUrgent::get, () -> {
                    // The first slice must end before the task does, however fast that is.
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
                    task.run();
                    return true;
                }),
                command -> thread[0] = Thread.ofPlatform().daemon().start(command));
        await().until(() -> result.isDone() || LockSupport.getBlocker(thread[0]) == throttle);
        assertThat(result).isNotDone();

        switch (release) {
            case URGENCY -> isUrgent.set(true);
            case END_OF_FOREGROUND_LOAD -> throttle.updateLimit(false, NEGLIGIBLE_LEVEL);
            case BACKLOG -> throttle.updateLimit(true, 10);
            case LASTING_DEMAND ->
                IntStream.range(0, 10_000).forEach(_ -> throttle.updateLimit(true, NEGLIGIBLE_LEVEL));
        }
        await().until(result::isDone);
        assertThat(result).isCompletedWithValue(true);
    }

    private void flushMemtable() {
        keyspace.flushMemtable((Memtable) keyspace.sealMemtable().getFirst(), Horizon.INITIAL);
    }

    private int countRows() {
        Cursor cursor = keyspace.openSnapshot(1).openCursor();
        int rowCount = 0;
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
            rowCount++;
        }
        return rowCount;
    }
}
