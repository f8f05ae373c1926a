package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressionTest {
    private final List<Bytes> received = new ArrayList<>();
    private final LongAdder sentBytes = new LongAdder();
    private final EmbeddedChannel sender = new EmbeddedChannel();
    private final FrameWriter writer = new FrameWriter(sender, sentBytes);
    private final EmbeddedChannel receiver = new EmbeddedChannel(new FrameReader() {
        @Override
        void readFrame(long callId, ByteReader reader) {
            received.add(Bytes.wrap(reader.readBytes()));
        }
    });

    @Test
    void deliversMixedFramesOfAnySizeInArbitrarySlices() {
        Random random = new Random(1);
        List<Bytes> expected = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            int length = index < 12
                    ? Frames.MAX_COMPRESSED_BODY_BYTES - index
                    : (1 << random.nextInt(3, 20)) + random.nextInt(-8, 8);
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            if (random.nextBoolean()) {
                for (int offset = 0; offset < length; offset++) {
                    payload[offset] &= 3;
                }
            }
            expected.add(Bytes.wrap(payload));
            writeFrame(payload, random.nextInt(4) > 0);
            for (ByteBuf batch = sender.readOutbound(); batch != null; batch = sender.readOutbound()) {
                while (batch.isReadable()) {
                    receiver.writeInbound(batch.readRetainedSlice(random.nextInt(batch.readableBytes()) + 1));
                }
                batch.release();
            }
        }
        assertThat(received.equals(expected)).isTrue();
    }

    @Test
    void refersToEarlierFramesOnlyIfTheCallPermitsCompression() {
        byte[] payload = new byte[1000];
        new Random(1).nextBytes(payload);
        writeFrame(payload, true);
        assertThat(sentBytes.sumThenReset()).isGreaterThan(1000);
        writeFrame(payload, true);
        assertThat(sentBytes.sumThenReset()).isLessThan(100);
        writeFrame(payload, false);
        assertThat(sentBytes.sumThenReset()).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1000, 100_003, 100_005, Frames.MAX_COMPRESSED_BODY_BYTES + 1, Integer.MAX_VALUE})
    void closesTheConnectionIfTheDeclaredLengthIsWrong(int declaredBytes) {
        writeFrame(new byte[100_000], true);
        ByteBuf frame = sender.readOutbound();
        assertThat(frame.getInt(Integer.BYTES)).isEqualTo(100_004);
        receiver.writeInbound(frame.setInt(Integer.BYTES, declaredBytes));
        assertThat(receiver.isOpen()).isFalse();
        assertThat(received).isEmpty();
    }

    private void writeFrame(byte[] payload, boolean permitsCompression) {
        writer.startFrame(Frames.createCallId(1, permitsCompression)).writeBytes(payload);
        writer.finishFrame();
        writer.flush();
    }
}
