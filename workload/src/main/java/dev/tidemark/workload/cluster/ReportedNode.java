package dev.tidemark.workload.cluster;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node in the output of {@code tidemark cluster status --json}. */
public record ReportedNode(
        String id,
        @Nullable Long pid,
        List<String> roles,
        @Nullable String zone,
        @Nullable Integer sqlPort,
        String dataDir,
        boolean logLeader,
        String state,
        String detail) {
    public boolean hasRole(String role) {
        return roles.contains(role);
    }

    /** Returns whether the node serves, and reports no shortage of disk space. */
    public boolean isHealthy() {
        return hasState("serving") && detail.isEmpty();
    }

    public boolean hasState(String expectedState) {
        return state.equals(expectedState);
    }

    /** Returns this node, and then the others among {@code nodes} that are in its zone. */
    public List<ReportedNode> listZoneMembers(List<ReportedNode> nodes) {
        return Stream.concat(Stream.of(this), nodes.stream().filter(node -> Objects.equals(zone, node.zone)))
                .distinct()
                .toList();
    }

    /** Returns the process id of a node that is running. */
    public long requirePid() {
        checkState(pid != null, "node %s has no process; its state is %s", id, state);
        return pid;
    }
}
