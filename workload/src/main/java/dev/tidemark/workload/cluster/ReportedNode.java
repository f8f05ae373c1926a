package dev.tidemark.workload.cluster;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node in the output of {@code tidemark cluster status --json}. */
public record ReportedNode(
        String id,
        @Nullable Long pid,
        List<String> roles,
        @Nullable Integer sqlPort,
        String dataDir,
        boolean logLeader,
        String state,
        String detail) {
    public boolean hasRole(String role) {
        return roles.contains(role);
    }

    public boolean hasState(String expectedState) {
        return state.equals(expectedState);
    }

    /** Returns the process id of a node that is running. */
    public long requirePid() {
        checkState(pid != null, "node %s has no process; its state is %s", id, state);
        return pid;
    }
}
