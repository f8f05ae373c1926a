package dev.tidemark.commit.control;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that the controller serves. They are sent to the log leader through a {@code LeaderClient}. */
public final class ControlProtocol {
    public static final Endpoint<Heartbeat, Heartbeat.Response> HEARTBEAT =
            Endpoint.of("control.heartbeat", Lane.CONTROL, Heartbeat.class, Heartbeat.Response.class);

    public static final Endpoint<Empty, ClusterReport> GET_REPORT =
            Endpoint.of("control.get-report", Lane.CONTROL, Empty.class, ClusterReport.class);

    /** Fails with a {@code SqlException} if the cluster would be left with too few workers or log replicas. */
    public static final Endpoint<AssignRoles, Empty> ASSIGN_ROLES =
            Endpoint.of("control.assign-roles", Lane.CONTROL, AssignRoles.class, Empty.class);

    /** Returns the replicated state as the leader has applied it. */
    public static final Endpoint<Empty, ClusterState> GET_STATE =
            Endpoint.of("control.get-state", Lane.BULK, Empty.class, ClusterState.class);

    /** Keeps the stages and the history of a coordinator that runs outside the nodes for some seconds. */
    public static final Endpoint<GatewayStatus, Empty> RENEW_LEASE =
            Endpoint.of("control.renew-lease", Lane.CONTROL, GatewayStatus.class, Empty.class);

    /** Every log replica that has an archive calls it several times a second. */
    public static final Endpoint<ArchiverReport, ArchiverAssignment> REPORT_ARCHIVER =
            Endpoint.of("control.report-archiver", Lane.CONTROL, ArchiverReport.class, ArchiverAssignment.class);

    private ControlProtocol() {}

    /**
     * @param isActive whether the node writes the archive; otherwise {@code status} is the last one that it was told
     * @param standbyFailure why a node that is not active could not take over
     */
    public record ArchiverReport(
            int nodeId,
            boolean isActive,
            ArchiveStatus status,
            @Since(ClusterVersion.V0_6) @Nullable String standbyFailure) {}

    /** {@code nodeId} is the node that must write the archive, or 0. */
    public record ArchiverAssignment(
            int nodeId,
            ArchiveStatus status,
            @Since(ClusterVersion.V0_6) @Nullable ClockSample clockSample) {}

    /** Sets the roles that a node should have. The controller then moves the work of its other roles elsewhere. */
    public record AssignRoles(int nodeId, Set<Topology.Role> roles) {}
}
