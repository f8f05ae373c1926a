package dev.tidemark.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void drawsKeysWithZipfFrequencies() {
        ZipfKeys keys = new ZipfKeys(random, 1000);
        Multiset<Integer> counts = HashMultiset.create(
                IntStream.generate(keys::drawKey).limit(500_000).boxed().toList());
        double harmonicSum = IntStream.rangeClosed(1, 1000)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .sum();
        assertThat(counts.elementSet()).hasSize(1000).contains(1, 1000);
        assertThat(Multisets.copyHighestCountFirst(counts)
                                .entrySet()
                                .iterator()
                                .next()
                                .getCount()
                        * harmonicSum
                        / counts.size())
                .isBetween(0.98, 1.02);
    }

    @Test
    void schedulesArrivalsAtRequestedRate() {
        ArrivalSchedule schedule = ArrivalSchedule.createPoisson(0, 6000);
        assertThat(LongStream.generate(() -> schedule.claimArrivalNanos(random))
                                .limit(60_000)
                                .max()
                                .orElseThrow()
                        / 1e9)
                .isBetween(9.8, 10.2);
    }
}
