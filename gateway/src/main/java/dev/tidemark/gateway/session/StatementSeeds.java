package dev.tidemark.gateway.session;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Draws unpredictable seeds for the statements of one session, in batches because the generator is shared. One thread uses it. */
final class StatementSeeds {
    private static final int BATCH_SIZE = 32;

    private final RandomGenerator generator;
    private final ByteBuffer batch =
            ByteBuffer.allocate(BATCH_SIZE * Long.BYTES).limit(0);

    StatementSeeds(RandomGenerator generator) {
        this.generator = generator;
    }

    long drawSeed() {
        if (!batch.hasRemaining()) {
            generator.nextBytes(batch.clear().array());
        }
        return batch.getLong();
    }
}
