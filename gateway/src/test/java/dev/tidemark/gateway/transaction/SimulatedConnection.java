package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionRegistry;
import dev.tidemark.gateway.monitor.SystemRelations;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.gateway.session.GatewayServices;
import dev.tidemark.gateway.session.SimulatedSession;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The client's end of a connection to a real session, which has a coordinator of its own. Messages arrive in order, in pieces
 * and after random delays. The methods suspend the calling actor.
 */
final class SimulatedConnection {
    private static final long NETWORK_DELAY_NANOS = 200_000;
    private static final long MAX_FAULT_DELAY_NANOS = 12_000_000;
    private static final int INT8_OID = 20;
    private static final UserDirectory USERS = new UserDirectory(GatewayOptions.DEFAULT_USER, false, () -> "");

    private final SimulatedPlatform platform;
    private final SimulatedStore store;
    private final SimulatedSession session;
    private final boolean hasStatementTimeout;
    private final ByteBuf input = Unpooled.buffer();
    private final ByteBuf output = Unpooled.buffer();
    private Exchange exchange = new Exchange(0);
    private CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private boolean isClosed;

    /** {@code planCaches} returns the cache that the sessions share, given their system relations. */
    SimulatedConnection(
            SimulatedPlatform platform,
            SimulatedStore store,
            Coordinator coordinator,
            Function<SystemRelations, PlanCache> planCaches,
            String userName,
            Map<String, String> settings) {
        this.platform = platform;
        this.store = store;
        hasStatementTimeout = settings.containsKey("statement_timeout");
        MeterRegistry meters = new CompositeMeterRegistry();
        SystemRelations relations = SystemRelations.create(coordinator, null, null, USERS, null);
        GatewayServices services = new GatewayServices(
                coordinator,
                planCaches.apply(relations),
                Admission.createDefault(coordinator.getResources().memory(), meters),
                new SessionRegistry(
                        1,
                        1,
                        meters,
                        platform.getRandom(),
                        new SimulatedTimer(platform, this::wakeUpSession),
                        () -> Instant.EPOCH.plusNanos(platform.getNanos())),
                null,
                relations,
                new GatewayMetrics(meters),
                USERS,
                null,
                null);
        session = new SimulatedSession(services, this::receiveOutput, platform::suspendUntil);
        platform.runInBackground(() -> {
            session.serveMessages(userName, settings);
            assertThat(isClosed)
                    .as("only the client ends a session, but not after %s", exchange)
                    .isTrue();
            assertThat(coordinator.getResources().memory().getUsedBytes())
                    .as("bytes that an ended session holds")
                    .isZero();
        });
        platform.suspendUntil(answered);
    }

    String getSessionId() {
        return session.getSessionId();
    }

    /**
     * Sends {@code commands}, which end with Sync, and returns what it has received at ReadyForQuery or at the loss of the connection.
     *
     * @param isSimple whether to send one simple Query, in which case there is no Flush
     * @param faultProbability that of a cancel request, and that of the loss of the connection
     */
    Exchange sendPipeline(List<Command> commands, boolean isSimple, double faultProbability) {
        Exchange current = new Exchange(store.getLastTimestamp());
        exchange = current;
        answered = new CompletableFuture<>();
        current.mayBeCancelled = hasStatementTimeout;
        scheduleFault(faultProbability, () -> {
            current.mayBeCancelled = true;
            session.cancelStatement();
        });
        scheduleFault(faultProbability, this::close);
        if (isSimple) {
            writeMessage(
                    'Q',
                    body -> writeString(
                            body,
                            commands.subList(0, commands.size() - 1).stream()
                                    .map(Command::formatLiterally)
                                    .collect(Collectors.joining("; "))));
            commands.forEach(this::writeCopyData);
            current.commands.addAll(commands);
        } else {
            for (int index = 0; index < commands.size() && !isClosed; index++) {
                writeCommand(commands.get(index));
                current.commands.add(commands.get(index));
                if (index < commands.size() - 1 && platform.drawChance(0.1)) {
                    sendOutput();
                    platform.sleep(platform.drawDelayNanos(10 * NETWORK_DELAY_NANOS), new Cancellation());
                }
            }
        }
        sendOutput();
        platform.suspendUntil(answered);
        current.endTimestamp = store.getLastTimestamp();
        platform.sleep(platform.drawDelayNanos(NETWORK_DELAY_NANOS), new Cancellation());
        return current;
    }

    /** Stops receiving at once. The session often notices that much later, and meanwhile runs the input that it has. */
    void close() {
        if (!isClosed) {
            isClosed = true;
            answered.complete(true);
            platform.schedule(
                    platform.drawChance(0.5) ? 0 : platform.getRandom().nextLong(3 * MAX_FAULT_DELAY_NANOS),
                    session::disconnect);
        }
    }

    private void scheduleFault(double probability, Runnable fault) {
        CompletableFuture<Boolean> pipelineEnd = answered;
        if (platform.drawChance(probability)) {
            platform.schedule(platform.getRandom().nextLong(MAX_FAULT_DELAY_NANOS), () -> {
                if (!pipelineEnd.isDone()) {
                    fault.run();
                }
            });
        }
    }

    private void wakeUpSession() {
        session.wakeUp();
    }

    private void sendOutput() {
        if (output.isReadable()) {
            session.receiveInput(ByteBufUtil.getBytes(output));
            output.clear();
        }
    }

    private void receiveOutput(byte[] bytes) {
        input.writeBytes(bytes);
        while (input.isReadable() && !isClosed) {
            char type = (char) input.readByte();
            exchange.addResponse(type, input.readSlice(input.readInt() - Integer.BYTES));
            if (type == 'Z') {
                answered.complete(true);
            }
        }
    }

    private void writeCommand(Command command) {
        if (command.equals(Command.FLUSH) || command.equals(Command.SYNC)) {
            writeMessage(command.equals(Command.FLUSH) ? 'H' : 'S', _ -> {});
            return;
        }
        List<Long> parameters = command.operation().parameters();
        writeMessage('P', body -> {
            writeString(body.writeByte(0), command.operation().sql()).writeShort(parameters.size());
            parameters.forEach(_ -> body.writeInt(INT8_OID));
        });
        writeMessage('B', body -> {
            // The unnamed portal and statement, and one binary format for all parameters.
            body.writeShort(0).writeShort(1).writeShort(1).writeShort(parameters.size());
            parameters.forEach(value -> body.writeInt(Long.BYTES).writeLong(value));
            body.writeShort(0);
        });
        writeMessage('D', body -> body.writeByte('P').writeByte(0));
        writeMessage('E', body -> body.writeByte(0).writeInt(0));
        writeCopyData(command);
    }

    private void writeCopyData(Command command) {
        if (command.isCopy()) {
            writeMessage('d', body -> body.writeCharSequence(command.argument(), StandardCharsets.UTF_8));
            writeMessage('c', _ -> {});
        }
    }

    private void writeMessage(char type, Consumer<ByteBuf> bodyWriter) {
        int lengthIndex = output.writeByte(type).writerIndex();
        bodyWriter.accept(output.writeInt(0));
        output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
    }

    private static ByteBuf writeString(ByteBuf body, String text) {
        return body.writeBytes(text.getBytes(StandardCharsets.UTF_8)).writeByte(0);
    }
}
