package dev.tidemark.workload.load;

import java.util.Locale;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws keys from {@code 1..keyCount} with Zipf exponent 0.99; hot keys are scattered. Confined to one thread. */
public final class ZipfKeys {
    private static final double EXPONENT = 0.99;

    /** A prime above every key count, so that multiplication by it permutes the keys. */
    private static final long SCATTER_PRIME = 2_654_435_761L;

    private final DiscreteSampler ranks;
    private final int keyCount;

    public ZipfKeys(RandomGenerator random, int keyCount) {
        this.ranks = RejectionInversionZipfSampler.of(random::nextLong, keyCount, EXPONENT);
        this.keyCount = keyCount;
    }

    /**
     * Returns a pgbench expression with nearly the same distribution. It inverts the continuous power law, because
     * pgbench's own {@code random_zipfian} requires an exponent above 1.
     */
    public static String formatPgbenchExpression(int keyCount) {
        double power = 1 - EXPONENT;
        double lowest = Math.pow(0.5, power);
        return String.format(
                Locale.ROOT,
                "int(pow(%.15f + %.15f * random(0, 999999999) / 1e9, %.15f)) * %d %% %d + 1",
                lowest,
                Math.pow(keyCount + 0.5, power) - lowest,
                1 / power,
                SCATTER_PRIME,
                keyCount);
    }

    public int drawKey() {
        return (int) (ranks.sample() * SCATTER_PRIME % keyCount) + 1;
    }
}
