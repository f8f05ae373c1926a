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

class FramesTest {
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
            int length = index < 12 ? (8 << 20) - index : (1 << random.nextInt(3, 20)) + random.nextInt(-8, 8);
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            expected.add(Bytes.wrap(payload));
            writeFrame(payload);
            for (ByteBuf batch = sender.readOutbound(); batch != null; batch = sender.readOutbound()) {
                while (batch.isReadable()) {
                    receiver.writeInbound(batch.readRetainedSlice(random.nextInt(batch.readableBytes()) + 1));
                }
                batch.release();
            }
        }
        assertThat(received.equals(expected)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MIN_VALUE + 1000, -1, 0, Frames.MAX_FRAME_BYTES + 1, Integer.MAX_VALUE})
    void closesTheConnectionIfTheDeclaredLengthIsInvalid(int declaredBytes) {
        writeFrame(new byte[100_000]);
        ByteBuf frame = sender.readOutbound();
        assertThat(frame.getInt(0)).isEqualTo(100_004);
        receiver.writeInbound(frame.setInt(0, declaredBytes));
        assertThat(receiver.isOpen()).isFalse();
        assertThat(received).isEmpty();
    }

    private void writeFrame(byte[] payload) {
        writer.startFrame(1).writeBytes(payload);
        writer.finishFrame();
        writer.flush();
    }
}
