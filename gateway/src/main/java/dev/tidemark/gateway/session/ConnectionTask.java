package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendConnection;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.OutputBuffer;
import dev.tidemark.sql.expression.Sleep;
import org.jspecify.annotations.Nullable;

/** The life of one connection, from its first packet to its last message. It runs on the connection's virtual thread. */
public final class ConnectionTask implements Runnable {
    private final GatewayServices services;
    private final FrontendConnection connection;

    public ConnectionTask(GatewayServices services, FrontendConnection connection) {
        this.services = services;
        this.connection = connection;
    }

    @Override
    public void run() {
        MemoryAccount memory = new MemoryAccount(services.admission());
        MessageReader reader = new MessageReader(connection, memory);
        MessageWriter writer = new MessageWriter(new OutputBuffer(connection));
        SessionActivity activity = null;
        try {
            activity = services.registry()
                    .registerConnection(
                            connection, services.coordinator().getOutcomes().getKnownTimestamp());
            SessionSettings settings = new Handshake(services, reader, writer, activity).run();
            try (WorkAccount work = new WorkAccount(
                            services.admission(),
                            activity::getCancellation,
                            memory.getContext(),
                            activity::cancelIfAbandoned);
                    Session session = new Session(services, reader, writer, memory, work, activity, settings)) {
                connection.setOutputWaiter(new StalledClientPolicy(work, memory.getContext(), reader, activity));
                ScopedValue.where(Sleep.SESSION_CANCELLATION, activity::getCancellation)
                        .run(() -> work.getMemory().run(session::run));
            }
        } catch (ConnectionClosedException e) {
            sendFatalError(writer, e.getFatalError());
        } catch (RuntimeException e) {
            sendFatalError(writer, GatewayMetrics.convertFailure(e));
        } finally {
            memory.releaseAll();
            writer.getOutput().close();
            if (activity != null) {
                services.registry().unregisterConnection(activity);
            }
        }
    }

    private void sendFatalError(MessageWriter writer, @Nullable SqlError error) {
        if (error != null) {
            services.metrics().recordError(error.state());
            writer.getOutput().stopDiscarding();
            writer.getOutput().takeDeferred();
            writer.writeDiagnostic(MessageWriter.Severity.FATAL, error);
        }
    }
}
