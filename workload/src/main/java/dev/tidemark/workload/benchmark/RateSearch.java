package dev.tidemark.workload.benchmark;

import java.util.OptionalDouble;

/** Finds the highest rate that passes a test: doubles or halves until it is bracketed, then bisects the ratio. */
final class RateSearch {
    private static final double MAX_RATIO_TO_INITIAL = 64;

    private final double initialRate;
    private final double precisionRatio;
    private double highestPassingRate;
    private double lowestFailingRate = Double.POSITIVE_INFINITY;

    /** The search ends when a failing rate is at most {@code precisionRatio} times a passing one. */
    RateSearch(double initialRate, double precisionRatio) {
        this.precisionRatio = precisionRatio;
        this.initialRate = initialRate;
    }

    /** Returns the rate to test next, or nothing when the search has ended. */
    OptionalDouble getNextRate() {
        double rate;
        if (highestPassingRate == 0) {
            rate = Math.min(initialRate, lowestFailingRate / 2);
        } else {
            rate = Double.isInfinite(lowestFailingRate)
                    ? 2 * highestPassingRate
                    : Math.sqrt(highestPassingRate * lowestFailingRate);
        }
        boolean outOfRange = Math.max(rate / initialRate, initialRate / rate) > MAX_RATIO_TO_INITIAL;
        return outOfRange || lowestFailingRate <= precisionRatio * highestPassingRate
                ? OptionalDouble.empty()
                : OptionalDouble.of(rate);
    }

    /** Records the result of testing {@link #getNextRate}. */
    void recordResult(boolean passed) {
        double rate = getNextRate().orElseThrow();
        if (passed) {
            highestPassingRate = rate;
        } else {
            lowestFailingRate = rate;
        }
    }

    /** Returns 0 if no rate passed. */
    double getHighestPassingRate() {
        return highestPassingRate;
    }
}
