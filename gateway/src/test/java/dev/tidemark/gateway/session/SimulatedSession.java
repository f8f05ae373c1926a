package dev.tidemark.gateway.session;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendConnection;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.OutputBuffer;
import dev.tidemark.sql.catalog.Catalog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** A real {@link Session} on a channel in memory. It skips the handshake, and waits for input in simulated time. */
public final class SimulatedSession {
    private final GatewayServices services;
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FrontendConnection connection;
    private final SessionActivity activity;
    private CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();

    /** {@code client} receives the output. {@code suspender} suspends the calling actor until a future is complete. */
    public SimulatedSession(
            GatewayServices services, Consumer<byte[]> client, Consumer<CompletableFuture<?>> suspender) {
        this.services = services;
        connection =
                new FrontendConnection(channel, services.admission().memory().openNonBlockingContext());
        channel.pipeline().addLast(connection, new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                client.accept(ByteBufUtil.getBytes((ByteBuf) message));
                ((ByteBuf) message).release();
                promise.trySuccess();
            }
        });
        connection.setOutputWaiter(new FrontendConnection.OutputWaiter() {
            @Override
            public void awaitOutput(CompletableFuture<Boolean> sent, long unsentBytes, Cancellation cancellation) {}

            @Override
            public void awaitInput(LongPredicate isReceivedWithin) {
                while (!isReceivedWithin.test(0)) {
                    wakeUp = new CompletableFuture<>();
                    suspender.accept(wakeUp);
                }
            }
        });
        activity = services.registry()
                .registerConnection(
                        connection, services.coordinator().getOutcomes().getKnownTimestamp());
    }

    public String getSessionId() {
        return activity.getSessionId();
    }

    /** Serves the user {@code userName}, with the default settings {@code defaults}, until the connection closes. */
    public void serveMessages(String userName, Map<String, String> defaults) {
        Catalog catalog = services.coordinator().refreshCatalog(new Cancellation());
        services.registry()
                .admitSession(
                        activity,
                        new Login(
                                userName,
                                services.users().findUser(catalog, userName).id(),
                                catalog.version()));
        MemoryAccount memory = new MemoryAccount(services.admission());
        MessageReader reader = new MessageReader(connection, memory);
        MessageWriter writer = new MessageWriter(new OutputBuffer(connection));
        reader.endLogin();
        Map<String, String> userDefaults = new HashMap<>(defaults);
        userDefaults.put(Setting.SESSION_AUTHORIZATION.getKey(), userName);
        try (WorkAccount work = new WorkAccount(
                        services.admission(),
                        activity::getCancellation,
                        memory.getContext(),
                        activity::cancelIfAbandoned);
                Session session = new Session(
                        services,
                        reader,
                        writer,
                        memory,
                        work,
                        activity,
                        new SessionSettings(userDefaults, false, () -> false))) {
            work.getMemory().run(session::run);
        } catch (ConnectionClosedException _) {
            // The client has disconnected, or a look-up has fenced the session after that.
        } finally {
            memory.releaseAll();
            writer.getOutput().close();
            services.registry().unregisterConnection(activity);
        }
    }

    public void receiveInput(byte[] bytes) {
        if (channel.isOpen()) {
            channel.writeInbound(Unpooled.wrappedBuffer(bytes));
            wakeUp();
        }
    }

    public void cancelStatement() {
        activity.cancelStatement();
        wakeUp();
    }

    public void disconnect() {
        channel.close();
        wakeUp();
    }

    /** Makes a session that waits for input check its cancellation. */
    public void wakeUp() {
        wakeUp.complete(true);
    }
}
