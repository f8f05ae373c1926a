package dev.tidemark.workload.dispatch;

import java.util.random.RandomGenerator;

/** Draws the parameters of one statement about {@code yard}. An account has the number of a yard. */
record DispatchKeys(int yard, RandomGenerator random) {
    int getLane() {
        return yard / DispatchSchema.YARDS_PER_LANE;
    }

    int drawTrailer() {
        return yard * DispatchSchema.TRAILERS_PER_YARD + random.nextInt(DispatchSchema.TRAILERS_PER_YARD);
    }

    long drawParcel() {
        return (long) yard * DispatchSchema.PARCELS_PER_YARD + random.nextInt(DispatchSchema.PARCELS_PER_YARD);
    }

    int drawBelow(int bound) {
        return random.nextInt(bound);
    }
}
