package dev.tidemark.sql.function;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * {@code hashtext}, with which applications derive the keys of advisory locks and shard numbers. It must therefore have the values
 * of PostgreSQL on a little-endian machine, whose function is a variant of Bob Jenkins's lookup3.
 */
final class TextHashes {
    private static final int INITIAL_STATE = 0x9e3779b9 + 3_923_095;
    private static final int WORD_COUNT = 3;
    private static final int BLOCK_BYTES = WORD_COUNT * Integer.BYTES;
    private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
    private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

    private TextHashes() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(
                "hashtext(text):int4", (String text) -> (long) computeHash(text.getBytes(StandardCharsets.UTF_8)));
    }

    private static int computeHash(byte[] bytes) {
        int[] state = new int[WORD_COUNT];
        Arrays.fill(state, INITIAL_STATE + bytes.length);
        int blockCount = bytes.length / BLOCK_BYTES;
        ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(bytes, (blockCount + 1) * BLOCK_BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int block = 0; block < blockCount; block++) {
            Arrays.setAll(state, index -> state[index] + words.getInt());
            for (int step = 0; step < MIX_ROTATIONS.length; step++) {
                int target = step % WORD_COUNT;
                int source = (step + 2) % WORD_COUNT;
                state[target] =
                        (state[target] - state[source]) ^ Integer.rotateLeft(state[source], MIX_ROTATIONS[step]);
                state[source] += state[(step + 1) % WORD_COUNT];
            }
        }
        // The partial block has at most 11 bytes, and leaves the lowest one of the last word free.
        Arrays.setAll(state, index -> state[index] + (words.getInt() << (index == WORD_COUNT - 1 ? Byte.SIZE : 0)));
        for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
            int target = (step + 2) % WORD_COUNT;
            int source = (step + 1) % WORD_COUNT;
            state[target] = (state[target] ^ state[source]) - Integer.rotateLeft(state[source], FINAL_ROTATIONS[step]);
        }
        return state[WORD_COUNT - 1];
    }
}
