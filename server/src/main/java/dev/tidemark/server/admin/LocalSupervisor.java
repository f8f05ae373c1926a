package dev.tidemark.server.admin;

import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.node.NodeStatus.State;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Starts the processes of a {@link LocalCluster} and watches them until they serve. */
public final class LocalSupervisor implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    /** How long to wait for a node that is behind once the others serve SQL. It may have to copy much data. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(45);

    /** A process that was killed a moment ago holds its lock until the kernel has freed its memory. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

    private static final Set<State> SETTLED_STATES = EnumSet.of(State.SERVING, State.DRAINING, State.REMOVED);

    private final LocalCluster cluster;
    private final AdminClient client;

    public LocalSupervisor(LocalCluster cluster) {
        this.cluster = cluster;
        this.client = new AdminClient(() -> cluster.getNodes().getFirst().loadConfig());
    }

    public AdminClient getClient() {
        return client;
    }

    /** Starts those of {@code nodes} that are not running, and returns the ones that are running and not paused. */
    public List<LocalNode> launchStoppedNodes(List<LocalNode> nodes) throws IOException {
        List<NodeSummary> summaries = new ArrayList<>();
        Polling.waitUntil(EXIT_TIMEOUT, () -> {
            summaries.clear();
            summaries.addAll(client.describeNodes(nodes));
            return selectNodes(summaries, state -> state == State.UNREACHABLE || state == State.STOPPING)
                    .isEmpty();
        });
        LocalNode.launchAll(selectNodes(summaries, state -> state == State.STOPPED));
        return selectNodes(summaries, state -> state != State.UNREACHABLE);
    }

    /** Returns when {@code nodes} serve, or when the cluster serves SQL and some of them need long to catch up. */
    public void waitUntilStarted(List<LocalNode> nodes) {
        waitForStates(
                nodes, EnumSet.of(State.SERVING, State.CATCHING_UP, State.DRAINING, State.REMOVED), START_TIMEOUT);
        Polling.waitUntil(CATCH_UP_TIMEOUT, () -> haveStates(nodes, SETTLED_STATES));
    }

    public void waitUntilServing(List<LocalNode> nodes, Duration timeout) {
        waitForStates(nodes, SETTLED_STATES, timeout);
    }

    @Override
    public void close() {
        client.close();
    }

    private void waitForStates(List<LocalNode> nodes, Set<State> states, Duration timeout) {
        if (!Polling.waitUntil(timeout, () -> haveStates(nodes, states))) {
            throw new OperatorException(
                    "the nodes do not serve after %d s; their output is in %s%n%s",
                    timeout.toSeconds(),
                    cluster.getDirectory().resolve("logs"),
                    NodeSummary.formatTable(client.describeNodes(cluster.getNodes())));
        }
    }

    private boolean haveStates(List<LocalNode> nodes, Set<State> states) {
        List<NodeSummary> summaries = client.describeNodes(nodes);
        List<LocalNode> stoppedNodes = selectNodes(summaries, state -> state == State.STOPPED);
        if (!stoppedNodes.isEmpty()) {
            throw stoppedNodes.getFirst().createExitError();
        }
        return summaries.stream().allMatch(summary -> states.contains(summary.state()));
    }

    private List<LocalNode> selectNodes(List<NodeSummary> summaries, Predicate<State> condition) {
        return summaries.stream()
                .filter(summary -> condition.test(summary.state()))
                .map(summary -> new LocalNode(cluster.getDirectory(), summary.id()))
                .toList();
    }
}
