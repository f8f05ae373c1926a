package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The read set of a request that got a mismatch. */
final class ReadScope implements ReservationScope {
    /** More keys can be a large part of their table, so they are limited as a range is. */
    private static final int MAX_LISTED_KEY_COUNT = 16_384;

    private final Map<Integer, ReservedReads> readsByTableId = new HashMap<>();
    private final List<RangeLimiter.Range> ranges = new ArrayList<>(0);
    private final StageReads stageReads;
    private final ProposedChanges ownChanges;
    private final @Nullable QueueHead head;
    private final boolean isRefilling;
    private final int handOverCount;

    ReadScope(PendingCommit commit) {
        CommitRequest request = commit.request();
        ownChanges = ProposedChanges.ofUnfolded(request);
        head = request.reads().head();
        isRefilling = !commit.awaitsReservation();
        handOverCount = commit.handOverCount();
        List<ReadSpec> dependencies = request.listDependencies();
        stageReads = new StageReads(dependencies);
        dependencies.stream()
                .collect(Collectors.groupingBy(ReadSpec::tableId, TreeMap::new, Collectors.toList()))
                .forEach(this::addReads);
    }

    /** A holder that is refilling a queue head also covers the other claims of that queue, which the refill makes foldable. */
    @Override
    public boolean covers(ProposedChanges changes) {
        if (changes.getRequest().stage() != null) {
            return stageReads.covers(changes);
        }
        return awaitsRefill(changes.getRequest())
                || (changes.containsChange(change -> readsByTableId.containsKey(change.getTableId()))
                        && changes.decodeChanges().stream().anyMatch(this::coversChanges));
    }

    @Override
    public Set<Integer> getTableIds() {
        return readsByTableId.keySet();
    }

    /** Returns whether {@code request} reads the queue head that the holder will refill. */
    boolean awaitsRefill(CommitRequest request) {
        return isRefilling
                && head != null
                && request.reads().head() instanceof QueueHead other
                && !other.isReserved()
                && other.hint().equals(head.hint());
    }

    /** Returns what it covers beyond lists of keys. */
    List<RangeLimiter.Range> getRanges() {
        return ranges;
    }

    boolean coversWholeTable() {
        return ranges.stream().anyMatch(RangeLimiter.Range::isWholeTable);
    }

    /** Returns whether this holder and that of {@code other} are small, and neither will change what the other has read. */
    boolean isCompatibleWith(ReadScope other) {
        return isSmall() && other.isSmall() && !covers(other.ownChanges) && !other.covers(ownChanges);
    }

    long getReadTimestamp() {
        return ownChanges.getRequest().readTimestamp();
    }

    /** See {@link PendingCommit#handOverCount}. */
    int getHandOverCount() {
        return handOverCount;
    }

    private boolean isSmall() {
        return ownChanges.getRequest().reads().live().isEmpty()
                && ownChanges.getRequest().stage() == null;
    }

    private void addReads(int tableId, List<ReadSpec> specs) {
        ReservedReads reads = ReservedReads.compileReads(specs);
        readsByTableId.put(tableId, reads);
        List<ReadSpec> rangeSpecs =
                specs.stream().filter(spec -> !isKeyList(spec.condition())).toList();
        if (reads.coversWholeTable() || !rangeSpecs.stream().allMatch(this::isQueueHead)) {
            ranges.add(RangeLimiter.Range.ofTable(tableId));
        } else if (!rangeSpecs.isEmpty()) {
            ranges.add(
                    RangeLimiter.Range.ofQueueHead(Objects.requireNonNull(head).hint()));
        }
    }

    private static boolean isKeyList(KeyCondition condition) {
        return condition instanceof KeyCondition.Equal
                || (condition instanceof KeyCondition.Hashed hashed
                        && hashed.hashes().getCount() <= MAX_LISTED_KEY_COUNT);
    }

    /** The prefix that a claim has read is a range of a few rows, unless it is the whole selection. */
    private boolean isQueueHead(ReadSpec spec) {
        return head != null
                && head.prefix().equals(spec)
                && !Objects.equals(spec.filter(), head.hint().filter());
    }

    private boolean coversChanges(TableChanges changes) {
        ReservedReads reads = readsByTableId.get(changes.tableId());
        return reads != null
                && changes.changes().stream()
                        .anyMatch(change -> (change.oldRow() != null && reads.coversRow(change.oldRow()))
                                || (change.newRow() != null && reads.coversRow(change.newRow())));
    }
}
