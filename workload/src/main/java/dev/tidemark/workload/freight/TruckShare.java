package dev.tidemark.workload.freight;

import dev.tidemark.workload.load.ZipfKeys;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The trucks of one generator. It alone reads and writes their shipments, so it can check every answer. It discards the other keys
 * that it draws, so all generators together have the distribution of one.
 *
 * @param buckets the remainders of this generator's truck ids
 * @param requestFraction its fraction of all Zipf-distributed requests
 */
record TruckShare(Dataset dataset, BitSet buckets, double requestFraction) {
    private static final int BUCKET_COUNT = 1024;
    private static final int SAMPLE_COUNT = 200_000;

    /**
     * Gives each bucket, from the hottest on, to the generator with the fewest requests. All generators use the same sample. The
     * last one gets the hottest bucket, because the first has further work.
     */
    static TruckShare assignTrucks(Dataset dataset, GeneratorShare share) {
        ZipfKeys keys = new ZipfKeys(new SplittableRandom(0), dataset.shipmentCount());
        int[] bucketLoads = new int[BUCKET_COUNT];
        IntStream.generate(keys::drawKey).limit(SAMPLE_COUNT).forEach(id -> bucketLoads[getBucket(dataset, id)]++);
        int[] generatorLoads = new int[share.count()];
        List<Integer> generators =
                IntStream.range(0, share.count()).boxed().toList().reversed();
        BitSet buckets = new BitSet();
        IntStream.range(0, BUCKET_COUNT)
                .boxed()
                .sorted(Comparator.comparingInt(bucket -> -bucketLoads[bucket]))
                .forEachOrdered(bucket -> {
                    int owner = Collections.min(generators, Comparator.comparingInt(index -> generatorLoads[index]));
                    generatorLoads[owner] += bucketLoads[bucket];
                    buckets.set(bucket, owner == share.index());
                });
        return new TruckShare(dataset, buckets, (double) generatorLoads[share.index()] / SAMPLE_COUNT);
    }

    boolean ownsShipment(int shipmentId) {
        return buckets.get(getBucket(dataset, shipmentId));
    }

    /** Returns a source of this generator's Zipf-distributed shipment ids. */
    IntSupplier createKeys(RandomGenerator random) {
        ZipfKeys keys = new ZipfKeys(random, dataset.shipmentCount());
        return () -> {
            int id = keys.drawKey();
            while (!ownsShipment(id)) {
                id = keys.drawKey();
            }
            return id;
        };
    }

    private static int getBucket(Dataset dataset, int shipmentId) {
        return (int) (dataset.getTruckId(shipmentId) % BUCKET_COUNT);
    }
}
