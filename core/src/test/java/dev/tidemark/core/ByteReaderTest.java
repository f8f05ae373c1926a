package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
    @Test
    void readsVarintsOfEveryLengthWithinItsLimit() {
        Random random = new Random(1);
        for (int trial = 0; trial < 5000; trial++) {
            long value = random.nextLong() >>> random.nextInt(Long.SIZE);
            ByteWriter writer = new ByteWriter(0);
            writer.writeUnsigned(value);
            int length = writer.getLength();
            random.ints(random.nextInt(10)).forEach(writer::writeByte);
            byte[] array = writer.toByteArray();

            ByteReader reader = new ByteReader(array, 0, length);
            assertThat(reader.readUnsigned()).isEqualTo(value);
            assertThat(reader.hasRemaining()).isFalse();
            assertThatThrownBy(new ByteReader(array, 0, length - 1)::readUnsigned)
                    .isInstanceOf(IndexOutOfBoundsException.class);
        }
    }
}
