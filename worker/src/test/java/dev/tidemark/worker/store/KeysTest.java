package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeysTest {
    @Test
    void wordOperationsMatchThoseOnBytes() {
        Random random = new Random(1);
        for (int count = 0; count < 100_000; count++) {
            int length = random.nextInt(27);
            int leftOffset = random.nextInt(3);
            int rightOffset = random.nextInt(3);
            byte[] left = drawBytes(random, leftOffset + length + random.nextInt(2) * random.nextInt(10));
            byte[] right = drawBytes(random, rightOffset + length + random.nextInt(2) * random.nextInt(10));
            System.arraycopy(left, leftOffset, right, rightOffset, random.nextInt(length + 1));
            byte[] key = Arrays.copyOfRange(left, leftOffset, leftOffset + length);
            int mismatch = Arrays.mismatch(key, 0, length, right, rightOffset, rightOffset + length);

            assertThat(Keys.findMismatch(left, leftOffset, right, rightOffset, length))
                    .isEqualTo(mismatch < 0 ? length : mismatch);
            assertThat(Keys.getPrefix(left, leftOffset, length))
                    .isEqualTo(Longs.fromByteArray(Arrays.copyOf(key, Long.BYTES)));
        }
    }

    private static byte[] drawBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
