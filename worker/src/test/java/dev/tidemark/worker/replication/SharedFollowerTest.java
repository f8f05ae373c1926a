package dev.tidemark.worker.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.read.FrontierWaiters;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedFollowerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesOnlyTheMemberThatHasAppliedLostEntries(boolean reusesTimestamp, @TempDir Path directory)
            throws IOException {
        TestLog surviving = new TestLog(2);
        TestLog lost = new TestLog(2);
        surviving.appendEntry();
        lost.appendEntry();
        lost.appendEntry();
        CompletableFuture<Integer> released = new CompletableFuture<>();
        try (BackgroundPools pools =
                        new BackgroundPools(1, 16 << 20, new MemoryPool(16 << 20), new TestVolume(directory));
                PartitionReplica behind = PartitionReplica.open(0, directory.resolve("0"), pools);
                PartitionReplica ahead = PartitionReplica.open(1, directory.resolve("1"), pools);
                SharedFollower follower = new SharedFollower(
                        surviving, new EntryApplier(_ -> {}, Runnable::run), new FrontierWaiters())) {
            lost.applyTo(ahead);
            follower.addReplica(behind, () -> released.complete(0));
            follower.addReplica(ahead, () -> released.complete(1));

            if (reusesTimestamp) {
                surviving.appendOverride(1);
            } else {
                surviving.advanceTimestamp();
                surviving.appendEntry();
            }

            assertThat(released).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(1);
        }
    }
}
