package dev.tidemark.gateway.feed;

import com.google.common.collect.Sets;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.commit.slot.SlotProtocol.SlotOwner;
import dev.tidemark.commit.slot.SlotProtocol.SlotReport;
import dev.tidemark.commit.slot.SlotProtocol.SlotRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.RetryPolicy;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.value.FeedPositions;
import dev.tidemark.sql.value.LsnFormat;
import dev.tidemark.transport.Empty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The operations on slots. Any thread may call any method, and all block. */
public final class SlotClient {
    public static final String PLUGIN_NAME = "pgoutput";

    private static final long CALL_TIMEOUT_MILLIS = 2_000;
    /** A client that reconnects at once can arrive before its previous session has released the slot. */
    private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1," + Limits.MAX_NAME_BYTES + "}");

    private final Coordinator coordinator;
    private final LeaderCaller leader;

    public SlotClient(Coordinator coordinator, LeaderCaller leader) {
        this.coordinator = coordinator;
        this.leader = leader;
    }

    /** Throws unless {@code user} may use slots. */
    public static void checkPrivilege(UserDefinition user) {
        if (!user.mayUseSlots()) {
            throw SqlError.of(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to use replication slots")
                    .withDetail("Only administrators and users with the REPLICATION attribute may use them, and \""
                            + user.name() + "\" is neither.")
                    .toException();
        }
    }

    /** Returns a report that includes everything committed before the call. */
    public SlotReport fetchReport(Cancellation cancellation) {
        long latest = coordinator.readLatestTimestamp(cancellation);
        RetryPolicy retries = new RetryPolicy(Platform.SYSTEM, cancellation);
        while (true) {
            SlotReport report = retries.repeatUntilAnswered(
                    () -> leader.call(SlotProtocol.GET_SLOTS, Empty.INSTANCE, CALL_TIMEOUT_MILLIS));
            if (report.timestamp() >= latest) {
                return report;
            }
            retries.waitBeforeRetry("a former log leader has reported the slots");
        }
    }

    /** Returns a new timestamp. The positions of a transaction of millions of changes exceed those of its own timestamp, and of the next few. */
    public long allocateTimestamp(Cancellation cancellation) {
        RetryPolicy retries = new RetryPolicy(Platform.SYSTEM, cancellation);
        while (true) {
            SequencerResponse response = retries.repeatUntilAnswered(() -> leader.submitRequest(
                    SequencerProtocol.SUBMIT, new SequencerRequest.Barrier(List.of()), CALL_TIMEOUT_MILLIS));
            if (response instanceof SequencerResponse.Done done) {
                return done.timestamp();
            }
            retries.waitBeforeRetry("the log leader has changed");
        }
    }

    /** Creates a slot for the tables of {@code publicationNames}, or of all publications if that is empty. */
    public Slot createSlot(
            String name, String pluginName, Set<String> publicationNames, SlotOwner owner, Cancellation cancellation) {
        if (!SLOT_NAME.matcher(name).matches()) {
            throw SqlError.of(SqlState.INVALID_NAME, "invalid replication slot name \"" + name + "\"")
                    .withHint("It must have 1 to " + Limits.MAX_NAME_BYTES
                            + " lower case letters, digits or underscores.")
                    .toException();
        }
        if (!pluginName.equals(PLUGIN_NAME)) {
            throw SqlError.of(SqlState.FEATURE_NOT_SUPPORTED, "output plugin \"" + pluginName + "\" is not supported")
                    .withHint("The only output plugin is " + PLUGIN_NAME + ".")
                    .toException();
        }
        checkPublicationsExist(publicationNames, cancellation);
        sendRequest(
                new SlotRequest(
                        name,
                        Platform.SYSTEM.generateRandom(),
                        owner,
                        new SlotChange.Create(publicationNames, 0, 0),
                        true),
                cancellation);
        Slot slot = fetchReport(cancellation).getSlot(name);
        slot.checkValid();
        return slot;
    }

    /** {@code waits} is whether to wait for the session that uses the slot, instead of failing. */
    public void dropSlot(String name, boolean waits, SlotOwner owner, Cancellation cancellation) {
        SlotRequest request =
                new SlotRequest(name, fetchReport(cancellation).getSlot(name).id(), owner, new SlotChange.Drop(), true);
        sendWhenReleased(request, waits ? Long.MAX_VALUE : RELEASE_TIMEOUT_NANOS, cancellation);
    }

    /** Takes the lease of a slot in order to stream the changes of {@code publicationNames}. */
    public SlotLease startStream(
            String name, Set<String> publicationNames, SlotOwner owner, Cancellation cancellation) {
        Slot slot = fetchReport(cancellation).getSlot(name);
        slot.checkValid();
        checkPublicationsExist(Sets.difference(publicationNames, slot.publicationNames()), cancellation);
        SlotLease lease =
                acquireLease(slot, new SlotChange.StartStream(Set.copyOf(publicationNames)), owner, cancellation);
        if (!lease.getSlot().publicationNames().containsAll(publicationNames)) {
            lease.close();
            throw SqlError.of(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "replication slot \"%s\" has only the changes of the publications %s"
                                    .formatted(
                                            name, new TreeSet<>(lease.getSlot().publicationNames())))
                    .withHint("Add the tables to one of these publications, or create another slot.")
                    .toException();
        }
        return lease;
    }

    /** Confirms the transactions that end at or before {@code position}, and returns the slot's new position. */
    public long advanceSlot(
            String name, long position, SlotOwner owner, MemoryContext memory, Cancellation cancellation) {
        SlotReport report = fetchReport(cancellation);
        Slot known = report.getSlot(name);
        // That step changes no streamed slot, but tells a new leader that the request is no renewal.
        SlotChange.Step step = known.isStreamed() ? new SlotChange.StartStream(known.publicationNames()) : null;
        try (SlotLease lease = acquireLease(known, step, owner, cancellation)) {
            Slot slot = lease.getSlot();
            if (position < slot.confirmedPosition()) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot advance replication slot to %s, minimum is %s"
                                .formatted(
                                        LsnFormat.formatText(position),
                                        LsnFormat.formatText(slot.confirmedPosition())));
            }
            long timestamp = Math.min(FeedPositions.getCompletedTimestamp(position), report.timestamp());
            RestartPoint restart = RestartPoint.createAfter(timestamp);
            if (slot.isStreamed()) {
                try (FeedReader reader = openReader(lease, memory, cancellation)) {
                    restart = reader.skipTransactions(position, Math.min(timestamp + 1, report.timestamp()));
                }
            }
            long confirmedPosition =
                    Math.min(position, Math.max(restart.position(), FeedPositions.getLastPosition(report.timestamp())));
            sendRequest(lease.createRequest(new SlotChange.Confirm(restart, confirmedPosition), false), cancellation);
            return Math.max(confirmedPosition, slot.confirmedPosition());
        }
    }

    /**
     * Returns the timestamp after which {@code subscribe} starts: {@code requestedTimestamp}, or else the slot's, but for a snapshot no earlier than
     * {@code namedColumns} got their meaning. {@code Subscription} refuses a start before that.
     */
    public long findSubscriptionStart(
            Action.Subscribe subscribe,
            Map<Integer, Set<Integer>> namedColumns,
            @Nullable Long requestedTimestamp,
            Cancellation cancellation) {
        String name = Objects.requireNonNull(subscribe.slotName());
        SlotReport report = fetchReport(cancellation);
        Slot slot = report.getSlot(name);
        slot.checkValid();
        long timestamp =
                Objects.requireNonNullElse(requestedTimestamp, slot.restart().timestamp());
        if (timestamp < slot.restart().timestamp()) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "replication slot \"%s\" has advanced to timestamp %d"
                            .formatted(name, slot.restart().timestamp()));
        }
        long heldTimestamp = Math.max(timestamp, RetiredNames.findLastChange(subscribe.catalog(), namedColumns));
        Map<Integer, Long> holds = report.feed().computeHolds(slot);
        for (int tableId : Plans.collectTableIds(subscribe.plan())) {
            if (holds.getOrDefault(tableId, Long.MAX_VALUE) > heldTimestamp) {
                throw SqlError.of(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "replication slot \"%s\" does not hold table \"%s\" at timestamp %d"
                                        .formatted(
                                                name,
                                                coordinator
                                                        .getCatalog()
                                                        .getTable(tableId)
                                                        .name(),
                                                heldTimestamp))
                        .withHint("A slot holds a table from the time that it is in one of the slot's publications.")
                        .toException();
            }
        }
        return subscribe.snapshot() && requestedTimestamp == null ? heldTimestamp : timestamp;
    }

    /** Returns a reader that starts at the restart point of the leased slot. */
    public FeedReader openReader(SlotLease lease, MemoryContext memory, Cancellation cancellation) {
        Slot slot = lease.getSlot();
        return new FeedReader(
                coordinator,
                timestamp -> fetchFeed(slot, timestamp, cancellation),
                slot,
                slot.restart(),
                memory,
                cancellation);
    }

    /** See {@link SnapshotPositions#computePosition}. */
    public long computeSnapshotPosition(long snapshotTimestamp, MemoryContext memory, Cancellation cancellation) {
        return new SnapshotPositions(coordinator, this, memory, cancellation).computePosition(snapshotTimestamp);
    }

    /** Throws if {@code slot} no longer holds the changes after {@code timestamp}. */
    private FeedState fetchFeed(Slot slot, long timestamp, Cancellation cancellation) {
        SlotReport report = fetchReport(cancellation);
        Slot current = report.getSlot(slot.name());
        if (current.id() != slot.id()) {
            throw Slot.createMissingError(slot.name());
        }
        current.checkValid();
        if (current.restart().timestamp() > timestamp) {
            throw new SqlException(
                    SqlState.OBJECT_IN_USE, "another session has advanced replication slot \"" + slot.name() + "\"");
        }
        return report.feed();
    }

    /** Repeats {@code request} until a leader has answered it. */
    void sendRequest(SlotRequest request, Cancellation cancellation) {
        RetryPolicy retries = new RetryPolicy(Platform.SYSTEM, cancellation);
        while (true) {
            try {
                retries.repeatUntilAnswered(() -> leader.call(SlotProtocol.USE_SLOT, request, CALL_TIMEOUT_MILLIS));
                return;
            } catch (SqlException e) {
                if (e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    throw e;
                }
                retries.waitBeforeRetry(e);
            }
        }
    }

    private SlotLease acquireLease(
            Slot slot, SlotChange.@Nullable Step step, SlotOwner owner, Cancellation cancellation) {
        sendWhenReleased(
                new SlotRequest(slot.name(), slot.id(), owner, step, false), RELEASE_TIMEOUT_NANOS, cancellation);
        Slot current = fetchReport(cancellation).getSlot(slot.name());
        if (current.id() != slot.id()) {
            throw Slot.createMissingError(slot.name());
        }
        return new SlotLease(this, current, owner);
    }

    private void sendWhenReleased(SlotRequest request, long timeoutNanos, Cancellation cancellation) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                sendRequest(request, cancellation);
                return;
            } catch (SqlException e) {
                if (e.getState() != SqlState.OBJECT_IN_USE || System.nanoTime() - startNanos > timeoutNanos) {
                    throw e;
                }
                Platform.SYSTEM.sleep(SlotLease.TICK_NANOS, cancellation);
            }
        }
    }

    private void checkPublicationsExist(Set<String> names, Cancellation cancellation) {
        Set<String> missing = Sets.difference(
                names,
                coordinator
                        .refreshCatalog(cancellation)
                        .getPublications()
                        .byName()
                        .keySet());
        if (!missing.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "publication \"" + missing.iterator().next() + "\" does not exist");
        }
    }
}
