package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TruckShareTest {
    @Test
    void givesEachShipmentOneOwnerAndBalancesRequests() {
        List<TruckShare> shares = assignTrucks(10, 15);
        assertThat(shares)
                .allSatisfy(share -> assertThat(share.requestFraction() * 15).isBetween(0.98, 1.02));
        assertThat(IntStream.rangeClosed(1, 5_000)
                        .mapToLong(id -> shares.stream()
                                .filter(share -> share.ownsShipment(id))
                                .count()))
                .containsOnly(1L);
    }

    @Test
    void givesEachGeneratorTrucksOfSmallestDataset() {
        assertThat(assignTrucks(0.0001, 32))
                .allSatisfy(share -> assertThat(share.requestFraction()).isPositive());
    }

    private static List<TruckShare> assignTrucks(double scale, int generatorCount) {
        Dataset dataset = Dataset.createScaled(scale, null, 1, true);
        return IntStream.range(0, generatorCount)
                .mapToObj(index -> TruckShare.assignTrucks(dataset, new GeneratorShare(index, generatorCount)))
                .toList();
    }
}
