package dev.tidemark.workload.freight;

import dev.tidemark.workload.load.ZipfKeys;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The part of the load that generator {@code index} of {@code count} sends. It alone reads and writes the shipments of its trucks,
 * so it can check every answer. It discards the other keys that it draws, so all generators together have the distribution of one.
 */
record GeneratorShare(int index, int count) {
    private static final int SAMPLE_COUNT = 200_000;

    /** The first generator also runs the expiry and the sweeps, and checks the views. */
    boolean isFirst() {
        return index == 0;
    }

    boolean ownsShipment(Dataset dataset, int shipmentId) {
        return dataset.getTruckId(shipmentId) % count == index;
    }

    /** Returns a source of this generator's Zipf-distributed shipment ids. */
    IntSupplier createKeys(Dataset dataset, RandomGenerator random) {
        ZipfKeys keys = new ZipfKeys(random, dataset.shipmentCount());
        return () -> {
            int id = keys.drawKey();
            while (!ownsShipment(dataset, id)) {
                id = keys.drawKey();
            }
            return id;
        };
    }

    /** Returns this generator's fraction of all Zipf-distributed requests. All use one sample, so the fractions sum to 1. */
    double estimateZipfFraction(Dataset dataset) {
        ZipfKeys keys = new ZipfKeys(new SplittableRandom(0), dataset.shipmentCount());
        long ownedCount = IntStream.generate(keys::drawKey)
                .limit(SAMPLE_COUNT)
                .filter(id -> ownsShipment(dataset, id))
                .count();
        return (double) ownedCount / SAMPLE_COUNT;
    }

    /** Returns this generator's new id number {@code offset}, counted from 0. The generators' ids alternate above {@code lastUsedId}. */
    long getNewId(long lastUsedId, long offset) {
        return lastUsedId + 1 + offset * count + index;
    }
}
