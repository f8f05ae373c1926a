package dev.tidemark.gateway.monitor;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists and interrupts the sessions of every gateway in the cluster, and gathers their statistics. Any thread may call it. */
public final class SessionDirectory {
    private static final long CALL_TIMEOUT_MILLIS = 1_000;
    private static final SqlError TERMINATED =
            SqlError.of(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    public static final Endpoint<ListRequest, SessionList> LIST =
            Endpoint.of("gateway.list-sessions", Lane.BULK, ListRequest.class, SessionList.class);
    private static final Endpoint<Interrupt, InterruptResult> INTERRUPT =
            Endpoint.of("gateway.interrupt", Lane.CONTROL, Interrupt.class, InterruptResult.class);

    private static final Endpoint<StatisticsRequest, StatisticsList> STATISTICS =
            Endpoint.of("gateway.statement-statistics", Lane.BULK, StatisticsRequest.class, StatisticsList.class);

    private final SessionRegistry registry;
    private final Transport transport;
    private final Supplier<Topology> topology;

    /** {@code userName} is null to list the sessions of all users. */
    public record ListRequest(@Nullable String userName, boolean activeOnly) {}

    /** The sessions of one gateway. */
    public record SessionList(List<SessionReport> sessions) {}

    /** {@code userName} is null for all users. The gateway first forgets all totals if {@code resets}. */
    public record StatisticsRequest(@Nullable String userName, boolean resets) {}

    /** The statistics of one gateway. */
    public record StatisticsList(List<StatementStatistics.Totals> statements) {}

    /** A request to interrupt one session. */
    public sealed interface Interrupt {
        /** A CancelRequest of the protocol. */
        @Tag(0x85129919)
        record ByKey(int processId, int secretKey) implements Interrupt {}

        /** {@code userName} is the user that the session must have, or null for any. */
        @Tag(0x287DADFE)
        record ById(String sessionId, @Nullable String userName, boolean terminate) implements Interrupt {}

        /** As {@link ById}. */
        @Tag(0x5C1E77A3)
        record ByProcessId(int processId, @Nullable String userName, boolean terminate) implements Interrupt {}
    }

    /** Whether the request found a session to terminate or a statement to cancel. */
    public record InterruptResult(boolean interrupted) {}

    public SessionDirectory(SessionRegistry registry, Transport transport, Supplier<Topology> topology) {
        this.registry = registry;
        this.transport = transport;
        this.topology = topology;
        transport.register(
                LIST,
                request -> CompletableFuture.supplyAsync(() -> listLocalSessions(request), Thread::startVirtualThread));
        transport.register(
                INTERRUPT,
                request -> CompletableFuture.supplyAsync(
                        () -> interruptLocalSession(request), Thread::startVirtualThread));
        transport.register(
                STATISTICS,
                request ->
                        CompletableFuture.supplyAsync(() -> readLocalStatistics(request), Thread::startVirtualThread));
    }

    /** Returns the statistics of the gateways that answer in time. */
    public List<StatementStatistics.Totals> gatherStatistics(StatisticsRequest request, Cancellation cancellation) {
        return callGateways(STATISTICS, request, _ -> true, cancellation).stream()
                .flatMap(list -> list.statements().stream())
                .toList();
    }

    private StatisticsList readLocalStatistics(StatisticsRequest request) {
        StatementStatistics statistics = registry.getStatistics();
        if (request.resets()) {
            statistics.clear();
        }
        return new StatisticsList(statistics.listTotals(registry.getNodeId(), request.userName()));
    }

    /** Returns the sessions of the gateways that answer in time. */
    List<SessionReport> listSessions(ListRequest request, Cancellation cancellation) {
        return callGateways(LIST, request, _ -> true, cancellation).stream()
                .flatMap(list -> list.sessions().stream())
                .toList();
    }

    public boolean interruptSession(Interrupt request, Cancellation cancellation) {
        IntPredicate nodeFilter = nodeId -> switch (request) {
            case Interrupt.ById id -> SessionIds.isIssuedBy(id.sessionId(), nodeId);
            case Interrupt.ByKey key -> SessionRegistry.isIssuedBy(key.processId(), nodeId);
            case Interrupt.ByProcessId id -> SessionRegistry.isIssuedBy(id.processId(), nodeId);
        };
        return callGateways(INTERRUPT, request, nodeFilter, cancellation).stream()
                .anyMatch(InterruptResult::interrupted);
    }

    /** Serves a CancelRequest, which a load balancer may have sent to another gateway than the session's. */
    public void cancelByKey(int processId, int secretKey) {
        interruptSession(new Interrupt.ByKey(processId, secretKey), new Cancellation());
    }

    private <Q, R> List<R> callGateways(
            Endpoint<Q, R> endpoint, Q request, IntPredicate nodeFilter, Cancellation cancellation) {
        Map<Integer, NodeAddress> addresses = new TreeMap<>();
        topology.get().nodes().values().stream()
                // A drained node has no roles, but its gateway serves until the process stops.
                .filter(node -> node.roles().contains(Topology.Role.GATEWAY)
                        || node.roles().isEmpty())
                .forEach(node -> addresses.put(node.id(), node.address()));
        addresses.put(registry.getNodeId(), transport.getLocalAddress());
        List<CompletableFuture<Optional<R>>> responses = addresses.entrySet().stream()
                .filter(entry -> nodeFilter.test(entry.getKey()))
                .map(Map.Entry::getValue)
                .distinct()
                .map(address -> transport
                        .call(address, endpoint, request, CALL_TIMEOUT_MILLIS)
                        .handle((response, _) -> Optional.ofNullable(response)))
                .toList();
        return responses.stream()
                .flatMap(response -> cancellation.await(response).stream())
                .toList();
    }

    private SessionList listLocalSessions(ListRequest request) {
        return new SessionList(registry.streamSessions()
                .filter(session -> isVisible(session, request.userName()))
                .map(session -> session.createReport(registry.getNodeId()))
                .filter(report -> !request.activeOnly() || !report.phase().isIdle())
                .toList());
    }

    private InterruptResult interruptLocalSession(Interrupt request) {
        return new InterruptResult(
                switch (request) {
                    case Interrupt.ByKey key ->
                        registry.findConnection(key.processId()) instanceof SessionActivity session
                                && session.getSecretKey() == key.secretKey()
                                && session.cancelStatement();
                    case Interrupt.ByProcessId id ->
                        registry.findConnection(id.processId()) instanceof SessionActivity session
                                && session.isAdmitted()
                                && isVisible(session, id.userName())
                                && (id.terminate() ? terminateSession(session) : cancelIfRunning(session));
                    case Interrupt.ById id ->
                        registry.streamSessions()
                                .filter(session -> session.getSessionId().equals(id.sessionId())
                                        && isVisible(session, id.userName()))
                                .anyMatch(session ->
                                        id.terminate() ? terminateSession(session) : session.cancelStatement());
                });
    }

    /** As in PostgreSQL, an idle session counts as found. */
    private static boolean cancelIfRunning(SessionActivity session) {
        session.cancelStatement();
        return true;
    }

    private static boolean terminateSession(SessionActivity session) {
        session.terminate(TERMINATED);
        return true;
    }

    private static boolean isVisible(SessionActivity session, @Nullable String userName) {
        return userName == null || userName.equals(session.getUserName());
    }
}
