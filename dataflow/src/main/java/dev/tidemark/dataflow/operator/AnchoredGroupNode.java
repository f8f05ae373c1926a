package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Yields the additive rows of a few groups of a maintained aggregate over a join, as its {@link AnchoredJoin} describes them. The
 * dataflow depends on the anchors and on one accumulation of the facts for each group. The stored copy only supplies the result of the latter.
 */
final class AnchoredGroupNode implements Node {

    private static final int MAX_UNSUITABLE_GROUP_COUNT = 1024;
    private static final long UNSUITABLE_MICROS = 10_000_000;

    /** A statement that reads more groups is a large one, which should catch up on all of them at once. */
    private static final int MAX_TRACKED_GROUP_COUNT = 16;

    private final AnchoredJoin join;
    private final MaintainedFragmentReader reader;

    private final Node general;

    /** When {@link Group#tryLoadAnchors} last failed for a group, which spares other statements reading its anchors. */
    private final Map<GroupId, Long> unsuitableGroups = new ConcurrentHashMap<>();

    /** A group is selected by the keys of its load, by the conditions of its scans, or by both. */
    private record GroupId(@Nullable List<Row> keys, List<ReadSpec> initialReads) {}

    /** {@code general} serves the loads of many groups, and those of too many anchors. */
    AnchoredGroupNode(AnchoredJoin join, MaintainedFragmentReader reader, Node general) {
        this.join = join;
        this.reader = reader;

        this.general = general;
    }

    @Override
    public Operator start(Execution execution) {
        return new GroupOperator(execution);
    }

    private final class GroupOperator implements Operator {
        private final Execution execution;
        private final List<Group> trackedGroups = new ArrayList<>(1);
        private @Nullable Operator generalOperator;

        GroupOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {

            return Cursors.defer(Cursors.EMPTY, () -> {
                UpdateCursor rows = trackedGroups.size() + (keys == null ? 1 : keys.size()) <= MAX_TRACKED_GROUP_COUNT
                        ? tryLoadGroup(keys, timestamp)
                        : null;
                return rows != null ? rows : getGeneralOperator().loadRows(keys, timestamp);
            });
        }

        @Override
        public void resume() {
            getGeneralOperator().resume();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            List<UpdateCursor> changes = new ArrayList<>();
            if (generalOperator != null) {
                changes.add(generalOperator.advance(afterTimestamp, timestamp));
            }
            trackedGroups.forEach(group -> changes.add(group.advance(afterTimestamp, timestamp)));
            return Cursors.concatenate(changes);
        }

        /** Returns true only if {@code changes} cancel in the columns that the anchors use. */
        private boolean isUnchanged(UpdateCursor changes) {
            List<Update> updates = execution.tryCollect(changes, PackedRows.MAX_ROW_COUNT);
            if (updates == null || updates.isEmpty()) {
                return updates != null;
            }
            UnaryOperator<Row> projection = join.anchors() instanceof PackedScanNode scan
                    ? scan.columns()::projectRow
                    : UnaryOperator.identity();
            return Cursors.consolidate(Lists.transform(
                            updates, update -> new Update(projection.apply(update.row()), update.diff())))
                    .isEmpty();
        }

        private GroupId identifyGroup(@Nullable List<Row> keys) {
            List<ReadSpec> reads = new ArrayList<>(1);
            if (join.anchors() instanceof PackedScanNode scan) {
                reads.add(scan.createSpec(keys, execution.getContext()));
            } else {
                join.anchors().collectInitialReads(execution.getContext(), reads);
            }
            return new GroupId(keys == null ? null : List.copyOf(keys), reads);
        }

        private Operator getGeneralOperator() {
            if (generalOperator == null) {
                generalOperator = general.start(execution);
            }
            return generalOperator;
        }

        private @Nullable UpdateCursor tryLoadGroup(@Nullable List<Row> keys, long timestamp) {
            Long failureTimestamp = unsuitableGroups.isEmpty() ? null : unsuitableGroups.get(identifyGroup(keys));
            if (failureTimestamp != null && timestamp - failureTimestamp < UNSUITABLE_MICROS) {
                return null;
            }
            Group group = new Group(execution);
            if (!group.tryLoadAnchors(keys, timestamp)) {
                if (unsuitableGroups.size() >= MAX_UNSUITABLE_GROUP_COUNT) {
                    unsuitableGroups.clear();
                }
                unsuitableGroups.put(identifyGroup(keys), timestamp);
                group.memory.close();
                return null;
            }
            if (execution.isLive()) {
                trackedGroups.add(group);
            } else {
                group.memory.close();
            }
            List<ReadSpec> anchorReads = List.copyOf(group.anchorSource.reads);
            return Cursors.openAll(
                    group.anchors.reads(),
                    facts -> execution
                            .getSource()
                            .read(facts.spec(), timestamp, createShortcut(keys, anchorReads, facts, timestamp)));
        }

        private ReadShortcut createShortcut(
                @Nullable List<Row> keys, List<ReadSpec> anchorReads, AnchoredJoin.FactRead facts, long timestamp) {
            return new ReadShortcut(
                    anchorReads,
                    committed -> MaintainedFragmentNode.selectKeys(
                            reader.openGroup(
                                    execution.createChild(false, committed),
                                    keys,
                                    progress -> anchorReads.stream()
                                            .allMatch(spec -> isUnchanged(
                                                    committed.readRecentChanges(spec, progress, timestamp))),
                                    facts.spec(),
                                    timestamp),
                            join.groupPositions(),
                            List.of(facts.groupValues()),
                            execution));
        }
    }

    /** The anchors of one load, and the reads that follow from them. */
    private final class Group {
        private final Execution execution;
        private final ListingSource anchorSource;
        private final Execution memory;
        private final Operator anchorOperator;
        private AnchoredJoin.Anchors anchors = AnchoredJoin.Anchors.NONE;

        Group(Execution execution) {
            this.execution = execution;
            anchorSource = new ListingSource(execution.getSource());
            memory = execution.createChild(execution.isLive(), anchorSource);
            anchorOperator = join.anchors().start(memory);
        }

        /** Returns false if the anchors are too many, or are not those of a few groups with distinct join keys. */
        boolean tryLoadAnchors(@Nullable List<Row> keys, long timestamp) {
            if (anchorOperator instanceof PackedScanNode.PackedScan scan) {
                Bytes packed = scan.tryLoadPacked(keys, timestamp);
                return packed != null && trySetAnchors(join.unpackAnchors(packed, execution.getContext()));
            }
            List<Update> rows = memory.tryCollect(anchorOperator.loadRows(keys, timestamp), PackedRows.MAX_ROW_COUNT);
            return rows != null && trySetAnchors(join.deriveReads(Cursors.consolidate(rows), execution.getContext()));
        }

        private boolean trySetAnchors(AnchoredJoin.Anchors loaded) {
            setAnchors(loaded);
            return loaded.reads().size() <= MAX_TRACKED_GROUP_COUNT && join.areWholeGroups(loaded.reads());
        }

        UpdateCursor advance(long afterTimestamp, long timestamp) {
            UpdateCursor anchorChanges = anchorOperator.advance(afterTimestamp, timestamp);
            return Cursors.defer(anchorChanges, () -> {
                List<AnchoredJoin.FactRead> previousReads = anchors.reads();
                List<Update> changes = memory.consolidateUpdates(anchorChanges);
                anchorSource.reads.clear();
                if (!changes.isEmpty()) {
                    List<Update> rows = Stream.concat(anchors.rows().stream(), changes.stream())
                            .toList();
                    setAnchors(join.deriveReads(Cursors.consolidate(rows), execution.getContext()));
                }
                List<AnchoredJoin.FactRead> factReads = anchors.reads();
                DataSource source = execution.getSource();
                return factReads.equals(previousReads)
                        ? openReads(factReads, 1, spec -> source.readChanges(spec, afterTimestamp, timestamp))
                        : Cursors.concatenate(List.of(
                                openReads(previousReads, -1, spec -> source.read(spec, afterTimestamp)),
                                openReads(factReads, 1, spec -> source.read(spec, timestamp))));
            });
        }

        private void setAnchors(AnchoredJoin.Anchors newAnchors) {
            memory.reserveBytes((long) AnchoredJoin.ANCHOR_BYTES
                    * (newAnchors.rows().size() - anchors.rows().size()));
            anchors = newAnchors;
        }

        private UpdateCursor openReads(
                List<AnchoredJoin.FactRead> reads, int sign, Function<ReadSpec, UpdateCursor> opener) {
            return Cursors.openAll(
                    reads,
                    read -> execution.mapUpdates(
                            opener.apply(read.spec()),
                            (update, output) ->
                                    output.add(new Update(update.row(), sign * read.multiplier() * update.diff()))));
        }
    }

    /** Lists the reads of the anchors. */
    private static final class ListingSource implements DataSource {
        private final DataSource source;
        private final Set<ReadSpec> reads = new LinkedHashSet<>(2);

        ListingSource(DataSource source) {
            this.source = source;
        }

        @Override
        public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
            reads.add(spec);
            return source.readPacked(spec, columns, timestamp);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {

            reads.add(spec);
            return source.read(spec, timestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return source.readChanges(spec, afterTimestamp, timestamp);
        }
    }
}
