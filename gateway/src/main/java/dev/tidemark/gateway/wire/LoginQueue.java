package dev.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Passes the input of one event loop's TLS logins on, one connection at a time and the oldest first, so that thousands of them
 * neither delay the loop's sessions nor all finish last. After each step it pauses for twice as long as the loop was busy. Confined to that loop.
 */
final class LoginQueue {
    /** No login sends as much before it has received a response. */
    static final int MAX_HELD_BYTES = 64 << 10;

    /** A login needs fewer. A connection that sends its input in more pieces loses its priority. */
    static final int MAX_STEP_COUNT = 8;

    /** The queue takes a step at least this often on average, however busy the loop is. */
    static final long MAX_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventExecutor loop;
    private final Queue<Gate> readyGates = new PriorityQueue<>(Comparator.comparingLong(gate -> gate.number));
    private long gateCount;
    private boolean isPausing;

    LoginQueue(EventExecutor loop) {
        this.loop = loop;
    }

    Gate createGate() {
        return new Gate(gateCount++);
    }

    /** {@code dueNanos} is when the loop should have called it. The delay is the work of the last step's session, and of all others. */
    private void takeSteps(long dueNanos) {
        isPausing = !readyGates.isEmpty();
        if (!isPausing) {
            return;
        }
        long stepCount = 1 + (getNanos() - dueNanos) / MAX_STEP_INTERVAL_NANOS;
        for (long step = 0; step < stepCount && !readyGates.isEmpty(); step++) {
            readyGates.remove().passInput();
        }
        long endNanos = getNanos();
        long pauseNanos = Math.clamp(2 * (endNanos - dueNanos), 1, MAX_STEP_INTERVAL_NANOS);
        var _ = loop.schedule(() -> takeSteps(endNanos + pauseNanos), pauseNanos, TimeUnit.NANOSECONDS);
    }

    private long getNanos() {
        return loop.ticker().nanoTime();
    }

    /** The first handler of a connection until its login has ended. */
    final class Gate extends ChannelInboundHandlerAdapter {
        /** Completes when the first input has arrived, or the connection has closed. */
        final CompletableFuture<Boolean> arrival = new CompletableFuture<>();

        /** Completes when the first input has been passed on, or the connection has closed. */
        final CompletableFuture<Boolean> firstStep = new CompletableFuture<>();

        private long number;
        private int stepCount;
        private final List<ByteBuf> heldBuffers = new ArrayList<>(1);
        private Runnable forwardInput = () -> {};

        private Gate(long number) {
            this.number = number;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            forwardInput = () -> {
                List<ByteBuf> buffers = List.copyOf(heldBuffers);
                heldBuffers.clear();
                buffers.forEach(context::fireChannelRead);
                context.fireChannelReadComplete();
            };
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (heldBuffers.isEmpty()) {
                readyGates.add(this);
            }
            heldBuffers.add((ByteBuf) message);
            arrival.complete(true);
            if (heldBuffers.stream().mapToInt(ByteBuf::readableBytes).sum() > MAX_HELD_BYTES) {
                var _ = context.close();
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (!isPausing) {
                takeSteps(getNanos());
            }
        }

        /** A client may close its connection directly after a cancel request. One that has given up in the queue costs no handshake. */
        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (!firstStep.isDone()) {
                readyGates.remove(this);
                heldBuffers.forEach(ByteBuf::release);
                heldBuffers.clear();
            }
            context.pipeline().remove(this);
            context.fireChannelInactive();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            if (!heldBuffers.isEmpty()) {
                readyGates.remove(this);
                passInput();
            }
            arrival.complete(false);
            firstStep.complete(false);
        }

        private void passInput() {
            if (++stepCount >= MAX_STEP_COUNT) {
                number = gateCount++;
            }
            firstStep.complete(true);
            forwardInput.run();
        }
    }
}
