package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Sockets;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.loop.CarrierLoopGroup;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gateways on a {@link FakeCoordinator}, with the table {@code t (id, v)}. After each test nothing may be left open. */
abstract class GatewayFixture {
    static final long FAILING_KEY = FakeCoordinator.FAILING_KEY;

    final FakeCoordinator coordinator = new FakeCoordinator();
    final MeterRegistry meters = new SimpleMeterRegistry();
    private final InMemoryNetwork network = new InMemoryNetwork();
    private final Map<Integer, Topology.Node> nodes = new HashMap<>();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    Gateway gateway;
    WireClient client;

    static String formatInsert(long key) {
        return "INSERT INTO t VALUES (" + key + ", 0)";
    }

    static String formatUpdate(long key) {
        return "UPDATE t SET v = " + key + " WHERE id = 1";
    }

    static String formatSelect(long rowCount) {
        return "SELECT id FROM t WHERE id <= " + rowCount;
    }

    @BeforeEach
    void startFirstGateway() {
        gateway = startGateway(
                GatewayOptions.createLoopback(1, 0), Admission.createDefault(coordinator.resources.memory(), meters));
        client = connect();
        assertThat(client.runQuery("CREATE TABLE t (id bigint PRIMARY KEY, v bigint)"))
                .isEqualTo("C(CREATE TABLE) Z(I)");
    }

    @AfterEach
    void closeResources() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
        network.close();
        assertThat(coordinator.openCount).as("open transactions and cursors").hasValue(0);
        assertThat(meters.find("tidemark.gateway.admission.used").gauges()).allMatch(gauge -> gauge.value() == 0);
        assertThat(meters.find("tidemark.gateway.errors")
                        .tag("sqlstate", "XX000")
                        .counter())
                .as("internal errors")
                .isNull();
    }

    Gateway startGateway(GatewayOptions options, Admission admission) {
        NodeAddress address = new NodeAddress("gateway", options.nodeId());
        nodes.put(options.nodeId(), new Topology.Node(options.nodeId(), address, Set.of(Topology.Role.GATEWAY)));
        coordinator.topology = new Topology(nodes.size(), Map.copyOf(nodes), List.of());
        Transport transport = network.startNode(address);
        CarrierLoopGroup eventLoops = new CarrierLoopGroup("gateway", 2, Sockets.createIoHandlerFactory());
        register(() -> eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync());
        return register(Gateway.start(
                options, admission, coordinator, transport, eventLoops, new LeaderClient(transport, List::of), meters));
    }

    Gateway startSecondGateway() {
        return startGateway(
                GatewayOptions.createLoopback(2, 0), Admission.createDefault(coordinator.resources.memory(), meters));
    }

    WireClient connect(String... parameters) {
        return register(WireClient.connect(gateway.getPort(), parameters));
    }

    WireClient openSocket(Gateway target) {
        return register(WireClient.openSocket(target.getPort()));
    }

    Connection connectJdbc(Gateway target, String properties) throws SQLException {
        return register(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + target.getPort() + "/tidemark?" + properties));
    }

    <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }
}
