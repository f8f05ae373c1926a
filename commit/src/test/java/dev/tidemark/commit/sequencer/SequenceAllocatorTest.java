package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceAllocatorTest {
    private static final int SEQUENCE_ID = 7;

    private final AtomicLong nextUnreservedValue = new AtomicLong(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 30, 1_000})
    void leaderChangeAfterABurstDoesNotExhaustASmallint(int valuesPerRequest) {
        SequenceAllocator allocator = createAllocator();
        for (int usedCount = 0; usedCount < 25_000; usedCount += valuesPerRequest) {
            assertThat(allocateValues(allocator, valuesPerRequest)).isEqualTo(usedCount + 1);
        }
        allocator.close();

        assertThat(allocateValues(createAllocator(), 1)).isBetween(25_021L, 31_000L);
    }

    private SequenceAllocator createAllocator() {
        return new SequenceAllocator(
                request -> CompletableFuture.completedFuture(new SequencerResponse.Done(
                        0, nextUnreservedValue.getAndAdd(((SequencerRequest.AllocateSequence) request).count()))),
                SequencerClock.SYSTEM);
    }

    private static long allocateValues(SequenceAllocator allocator, int count) {
        return allocator
                .allocateValues(new SequenceProtocol.Request(Map.of(SEQUENCE_ID, count)))
                .join()
                .firstValuesBySequenceId()
                .get(SEQUENCE_ID);
    }
}
