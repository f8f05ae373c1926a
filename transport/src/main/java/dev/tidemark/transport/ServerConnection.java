package dev.tidemark.transport;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one accepted connection. It stops reading while the peer does not take its responses, which
 * bounds them by the calls that the peer has in flight.
 */
final class ServerConnection extends FrameReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerConnection.class);

    private final Channel channel;
    private final HandlerRegistry registry;
    private final FrameWriter frames;
    private final Inbox<Response> responses;

    ServerConnection(Channel channel, HandlerRegistry registry, LongAdder sentBytes) {
        this.channel = channel;
        this.registry = registry;
        this.frames = new FrameWriter(channel, sentBytes);
        this.responses = new Inbox<>(channel.eventLoop(), this::writeResponses);
    }

    @Override
    void readFrame(long callId, ByteReader reader) {
        Frames.serveRequest(reader, registry, encoder -> responses.add(new Response(callId, encoder)));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
        if (channel.isWritable()) {
            channel.eventLoop().execute(this::writeResponses);
        }
    }

    private void writeResponses() {
        Response response;
        while (frames.isWritable() && (response = responses.poll()) != null) {
            try {
                response.encoder().accept(frames.startFrame(response.callId()));
                frames.finishFrame();
            } catch (RuntimeException | StackOverflowError failure) {
                LOGGER.warn("cannot encode a response for {}", channel.remoteAddress(), failure);
                Frames.writeFailure(frames.startFrame(response.callId()), failure);
                frames.finishFrame();
            }
        }
        frames.flush();
    }

    private record Response(long callId, Consumer<ByteWriter> encoder) {}
}
