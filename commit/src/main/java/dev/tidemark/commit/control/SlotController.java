package dev.tidemark.commit.control;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.DiskPolicy;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.commit.slot.SlotProtocol.SlotOwner;
import dev.tidemark.commit.slot.SlotProtocol.SlotReport;
import dev.tidemark.commit.slot.SlotProtocol.SlotRequest;
import dev.tidemark.commit.slot.SlotProtocol.SlotStatus;
import dev.tidemark.commit.slot.SlotSizeLimit;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.transport.Empty;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link SlotProtocol}, and invalidates the slots that cannot go on. The controller's thread calls it, and only while it leads. */
final class SlotController {
    /** Bounds the definitions and names that slots retain. {@code StateLimits} bounds the bytes of those definitions. */
    static final int MAX_RETAINED_DEFINITION_COUNT = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(SlotController.class);

    private final ControlledLog log;
    private final LongSupplier clockMillis;
    private final Map<Long, Lease> leasesBySlotId = new HashMap<>();
    private CompletableFuture<?> invalidation = CompletableFuture.completedFuture(null);

    /** The slots whose lease an earlier leader may have granted, and which its owner has neither renewed nor released. */
    private final Set<Long> inheritedSlotIds = new HashSet<>();

    private long leadingTerm = -1;
    private long termStartMillis;

    private record Lease(SlotOwner owner, long renewalMillis) {}

    SlotController(ControlledLog log, LongSupplier clockMillis) {
        this.log = log;
        this.clockMillis = clockMillis;
    }

    SlotReport createReport(ClusterState state, DiskPolicy disks) {
        FeedState feed = state.getFeed();
        Map<String, SlotStatus> statuses = new TreeMap<>();
        feed.slots()
                .forEach((name, slot) -> statuses.put(
                        name, new SlotStatus(findOwner(slot.id()), slot.isValid() ? disks.getHeldBytes(slot) : 0)));
        return new SlotReport(
                log.getLogId(),
                state.lastTimestamp(),
                new FeedState(
                        new TreeMap<>(Maps.transformValues(feed.slots(), this::applyOverride)),
                        feed.versionsByTableId()),
                statuses,
                computeLimitBytes(state, disks));
    }

    CompletableFuture<Empty> useSlot(ClusterState state, SlotRequest request) {
        inheritLeases(state);
        if (inheritedSlotIds.contains(request.slotId())
                && (request.step() instanceof SlotChange.StartStream || request.step() instanceof SlotChange.Drop)) {
            // Gateways repeat a request after this state.
            throw new SqlException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "replication slot \"%s\" may still have a stream of the previous log leader"
                            .formatted(request.name()));
        }
        inheritedSlotIds.remove(request.slotId());
        if (findOwner(request.slotId()) instanceof SlotOwner owner && !owner.equals(request.owner())) {
            throw new SqlException(
                    SqlState.OBJECT_IN_USE,
                    "replication slot \"%s\" is active for PID %d".formatted(request.name(), owner.processId()));
        }
        leasesBySlotId.compute(
                request.slotId(),
                (_, _) -> request.releasesLease() ? null : new Lease(request.owner(), clockMillis.getAsLong()));
        if (!(request.step() instanceof SlotChange.Create || request.step() instanceof SlotChange.Drop)) {
            checkUsable(state, request);
        }
        if (request.step() == null) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        SlotChange change = new SlotChange(request.name(), request.slotId(), request.step());
        return log.proposeRecord(new ControlRecord.SlotChanged(change.withTerm(log.getTerm())))
                .thenApply(_ -> {
                    if (request.step() instanceof SlotChange.Create) {
                        checkCreated(log.getState().getFeed(), request);
                    }
                    return Empty.INSTANCE;
                });
    }

    /** Invalidates one slot at a time, because that can bring the others within the limits. */
    void checkSlots(ClusterState state, DiskPolicy disks) {
        inheritLeases(state);
        leasesBySlotId.keySet().removeIf(slotId -> findOwner(slotId) == null);
        List<Slot> valid =
                state.getFeed().slots().values().stream().filter(Slot::isValid).toList();
        if (valid.isEmpty() || !invalidation.isDone()) {
            return;
        }
        Slot largest = Collections.max(valid, Comparator.comparingLong(disks::getHeldBytes));
        if (Iterables.find(valid, this::precedesOverride, null) instanceof Slot overridden) {
            invalidateSlot(overridden, Slot.Invalidation.FORCE_REJOIN);
        } else if (disks.getHeldBytes(largest) > computeLimitBytes(state, disks)) {
            invalidateSlot(largest, Slot.Invalidation.SIZE_LIMIT);
        } else if (state.getFeed().countRetainedDefinitions(state.catalog(), state.since())
                > MAX_RETAINED_DEFINITION_COUNT) {
            invalidateSlot(Objects.requireNonNull(state.getFeed().findOldestSlot()), Slot.Invalidation.SCHEMA_LIMIT);
        }
    }

    /** Leases are not in the log, so a new leader gives their owners one timeout to renew them. */
    private void inheritLeases(ClusterState state) {
        if (leadingTerm != log.getTerm()) {
            leadingTerm = log.getTerm();
            termStartMillis = clockMillis.getAsLong();
            leasesBySlotId.clear();
            state.getFeed().slots().values().stream()
                    .filter(slot -> slot.isStreamed() && applyOverride(slot).isValid())
                    .forEach(slot -> inheritedSlotIds.add(slot.id()));
        } else if (clockMillis.getAsLong() - termStartMillis >= SlotProtocol.LEASE_TIMEOUT_MILLIS) {
            inheritedSlotIds.clear();
        }
    }

    private void invalidateSlot(Slot slot, Slot.Invalidation reason) {
        LOGGER.warn("invalidating replication slot {} with the reason {}", slot.name(), reason.getCode());
        invalidation = log.proposeRecord(new ControlRecord.SlotChanged(
                new SlotChange(slot.name(), slot.id(), new SlotChange.Invalidate(reason))));
    }

    /** The valid slots share the room for history equally, so that together they stay within it. */
    private static long computeLimitBytes(ClusterState state, DiskPolicy disks) {
        long validCount =
                state.getFeed().slots().values().stream().filter(Slot::isValid).count();
        return Math.min(
                SlotSizeLimit.parseBytes(
                        state.catalog().settings().getOrDefault(SlotSizeLimit.SETTING_NAME, SlotSizeLimit.UNLIMITED)),
                disks.getHistoryQuota() / Math.max(1, validCount));
    }

    private void checkUsable(ClusterState state, SlotRequest request) {
        if (!(state.getFeed().slots().get(request.name()) instanceof Slot slot) || slot.id() != request.slotId()) {
            throw Slot.createMissingError(request.name());
        }
        if (!applyOverride(slot).isValid()) {
            leasesBySlotId.remove(slot.id());
            applyOverride(slot).checkValid();
        }
    }

    private static void checkCreated(FeedState feed, SlotRequest request) {
        if (!(feed.slots().get(request.name()) instanceof Slot slot)) {
            throw new SqlException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "all " + Limits.MAX_SLOT_COUNT + " replication slots are in use");
        }
        if (slot.id() != request.slotId()) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT, "replication slot \"" + request.name() + "\" already exists");
        }
    }

    /** A slot is unusable from the override on, also before that is in the log. */
    private Slot applyOverride(Slot slot) {
        return precedesOverride(slot) ? slot.invalidate(Slot.Invalidation.FORCE_REJOIN) : slot;
    }

    private boolean precedesOverride(Slot slot) {
        return OverrideTerms.spansOverride(slot.term(), log.getTerm());
    }

    private @Nullable SlotOwner findOwner(long slotId) {
        return leasesBySlotId.get(slotId) instanceof Lease lease
                        && clockMillis.getAsLong() - lease.renewalMillis() < SlotProtocol.LEASE_TIMEOUT_MILLIS
                ? lease.owner()
                : null;
    }
}
