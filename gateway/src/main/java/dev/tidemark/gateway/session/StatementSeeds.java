package dev.tidemark.gateway.session;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** Draws unpredictable seeds for the statements of one session, in batches because the generator is shared. One thread uses it. */
final class StatementSeeds {
    private static final SecureRandom GENERATOR = new SecureRandom();
    private static final int BATCH_SIZE = 32;

    private final ByteBuffer batch =
            ByteBuffer.allocate(BATCH_SIZE * Long.BYTES).limit(0);

    long drawSeed() {
        if (!batch.hasRemaining()) {
            GENERATOR.nextBytes(batch.clear().array());
        }
        return batch.getLong();
    }
}
