package dev.tidemark.commit.protocol;

import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Since;
import dev.tidemark.log.LeaderRead;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The calls that the log leader serves. */
public final class SequencerProtocol {
    public static final Endpoint<SequencerRequest, SequencerResponse> SUBMIT =
            Endpoint.of("sequencer.submit", Lane.INTERACTIVE, SequencerRequest.class, SequencerResponse.class);

    /** As {@link #SUBMIT}, for a gateway. The leader refuses it if the log may since have lost what the gateway has cached. */
    public static final Endpoint<GatewayRequest, SequencerResponse> SUBMIT_FROM_GATEWAY = Endpoint.of(
            "sequencer.submit-from-gateway", Lane.INTERACTIVE, GatewayRequest.class, SequencerResponse.class);

    /** Returns a state that includes everything committed before the call. Reads take their timestamp from it. */
    public static final Endpoint<StateRequest, StateResponse> GET_STATE =
            Endpoint.of("sequencer.get-state", Lane.INTERACTIVE, StateRequest.class, StateResponse.class);

    public static final LeaderRead<StateRequest, StateResponse> READ_STATE = LeaderRead.of(GET_STATE);

    /** Returns the keys on which the sequencer has recently folded most often. */
    public static final Endpoint<Empty, ContendedKeys> GET_CONTENDED_KEYS =
            Endpoint.of("sequencer.get-contended-keys", Lane.CONTROL, Empty.class, ContendedKeys.class);

    private SequencerProtocol() {}

    /** {@code firstTerm} is that of the first leader that the gateway has used. */
    public record GatewayRequest(long firstTerm, SequencerRequest request) {}

    /** The versions that the caller has, and the writes that it wants to know of. */
    public record StateRequest(long catalogVersion, long topologyVersion, RecentWrites.@Nullable Request writes) {}

    /** The state at {@code timestamp}. The catalog and the topology are absent if the caller has them. */
    public record StateResponse(
            long timestamp,
            @Nullable Catalog catalog,
            @Nullable Topology topology,
            OutcomeHorizon outcomeHorizon,
            @Nullable RecentWrites writes,
            @Since(ClusterVersion.V0_6) List<LostRange> lostRanges) {
        public StateResponse {
            lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
        }

        public StateResponse(
                long timestamp,
                @Nullable Catalog catalog,
                @Nullable Topology topology,
                OutcomeHorizon outcomeHorizon,
                @Nullable RecentWrites writes) {
            this(timestamp, catalog, topology, outcomeHorizon, writes, List.of());
        }
    }

    /** The most contended keys, in descending order of conflicts. */
    public record ContendedKeys(List<ContendedKey> keys) {}

    /** A row that commits have conflicted on. {@code key} holds the values of its primary key. */
    public record ContendedKey(int tableId, Row key, long conflictCount) {}
}
