package dev.tidemark.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
    private static final long STEP_MILLIS = 2;
    private static final long PAUSE_MILLIS = 2 * STEP_MILLIS;

    /** Only its clock and its timers are used. */
    private final EmbeddedChannel loop = new EmbeddedChannel();

    private final LoginQueue queue = new LoginQueue(loop.eventLoop());
    private final List<Integer> steps = new ArrayList<>();
    private final List<EmbeddedChannel> connections =
            IntStream.range(0, 10).mapToObj(this::openConnection).toList();

    private EmbeddedChannel openConnection(int index) {
        return new EmbeddedChannel(queue.createGate(), new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ((ByteBuf) message).release();
                steps.add(index);
                loop.advanceTimeBy(STEP_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    @BeforeEach
    void freezeTime() {
        loop.freezeTime();
    }

    private ByteBuf sendBytes(int index, int byteCount) {
        ByteBuf input = Unpooled.buffer().writeZero(byteCount);
        connections.get(index).writeInbound(input);
        return input;
    }

    private void advanceMillis(long millis) {
        loop.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
        loop.runScheduledPendingTasks();
    }

    @Test
    void pausesTwiceAsLongAsAStepTookAndPrefersTheOldestConnection() {
        List.of(5, 3, 1).forEach(index -> sendBytes(index, 1));
        advanceMillis(PAUSE_MILLIS - 1);
        assertThat(steps).containsExactly(5);
        advanceMillis(1);
        assertThat(steps).containsExactly(5, 1);
        sendBytes(1, 1);
        advanceMillis(PAUSE_MILLIS);
        advanceMillis(PAUSE_MILLIS);
        assertThat(steps).containsExactly(5, 1, 1, 3);
    }

    @Test
    void keepsItsMinimumRateOnABusyLoop() {
        IntStream.range(0, 10).forEach(index -> sendBytes(index, 1));
        advanceMillis(PAUSE_MILLIS + 4 * TimeUnit.NANOSECONDS.toMillis(LoginQueue.MAX_STEP_INTERVAL_NANOS));
        assertThat(steps).containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void connectionThatKeepsSendingLosesItsPriority() {
        sendBytes(0, 1);
        sendBytes(1, 1);
        for (int step = 0; step < LoginQueue.MAX_STEP_COUNT; step++) {
            sendBytes(0, 1);
            advanceMillis(PAUSE_MILLIS);
        }
        assertThat(steps).hasSize(LoginQueue.MAX_STEP_COUNT + 1).endsWith(1);
    }

    @Test
    void discardsHandshakeOfClosedConnectionButPassesItsLastRequest() {
        sendBytes(0, 1);
        ByteBuf handshake = sendBytes(1, 1);
        LoginQueue.Gate gate = connections.get(1).pipeline().get(LoginQueue.Gate.class);
        sendBytes(0, 1);
        var _ = connections.get(1).close();
        var _ = connections.getFirst().close();
        advanceMillis(100);
        assertThat(steps).containsExactly(0, 0);
        assertThat(handshake.refCnt()).isZero();
        assertThat(gate.firstStep).isDone();
    }

    @Test
    void closesConnectionThatSendsTooMuch() {
        sendBytes(0, 1);
        sendBytes(1, LoginQueue.MAX_HELD_BYTES);
        assertThat(connections.get(1).isOpen()).isTrue();
        sendBytes(1, 1);
        assertThat(connections.get(1).isOpen()).isFalse();
    }
}
