package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BucketHeadsTest {
    @Test
    void restoresEntryNumbersAcrossMultiplesOfTwoToThe32() {
        BucketHeads buckets = new BucketHeads(4);
        assertThat(buckets.getNewest(1, 1)).isZero();
        long previous = 0;
        for (long entry = 5; entry < 5L << Integer.SIZE; entry += Integer.MAX_VALUE) {
            assertThat(buckets.replaceNewest(1, entry)).isEqualTo(previous);
            assertThat(buckets.getNewest(1, entry + 1)).isEqualTo(entry);
            assertThat(buckets.getNewest(2, entry + 1)).isLessThanOrEqualTo(entry);
            previous = entry;
        }
    }
}
