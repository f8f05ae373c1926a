package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The range deletions of one keyspace that reads must still apply. Immutable.
 *
 * <ul>
 *   <li>A read at a timestamp treats a version as a tombstone if a deletion in between selects it.
 *   <li>A merge applies exactly the deletions up to {@code since}, and its output records the newest of them. Reads ignore those for
 *       that layer, whose old versions have lost their timestamps.
 *   <li>A deletion ends once it affects no layer, or with {@link RangeDeletion.Test#LOOK_UP} once its tombstones are a layer.
 * </ul>
 */
public final class RangeDeletions {
    public static final RangeDeletions NONE = new RangeDeletions(List.of(), List.of());

    /** A read tests each old version against this many ranges at most, apart from deletions that commit concurrently. */
    private static final int MAX_EFFECTIVE_COUNT = 32;

    /** Bounds the size of the manifest. From half of it on, the deletions are purged however few rows they have. */
    private static final int MAX_COUNT = 8192;

    /** Oldest first. */
    private final List<RangeDeletion> deletions;

    /** For each deletion, a list with the effect of it and all earlier ones. Repeated expiry leaves one element in each. */
    private final List<List<RangeDeletion>> effectiveLists;

    private RangeDeletions(List<RangeDeletion> deletions, List<List<RangeDeletion>> effectiveLists) {
        this.deletions = deletions;
        this.effectiveLists = effectiveLists;
    }

    /** {@code deletions} must ascend by timestamp. */
    public static RangeDeletions of(List<RangeDeletion> deletions) {
        List<List<RangeDeletion>> lists = new ArrayList<>(deletions.size());
        deletions.forEach(deletion -> lists.add(addEffective(lists.isEmpty() ? List.of() : lists.getLast(), deletion)));
        return deletions.isEmpty() ? NONE : new RangeDeletions(List.copyOf(deletions), lists);
    }

    public List<RangeDeletion> listAll() {
        return deletions;
    }

    /** Returns the deletions in {@code (afterTimestamp, lastTimestamp]}, oldest first. */
    public List<RangeDeletion> listBetween(long afterTimestamp, long lastTimestamp) {
        int start = countUpTo(afterTimestamp);
        return deletions.subList(start, Math.max(start, countUpTo(lastTimestamp)));
    }

    /** Returns the deletions that await their tombstones, oldest first. */
    public List<RangeDeletion> listUnfinished() {
        List<RangeDeletion> effective = listEffective(Long.MAX_VALUE);
        return effective.isEmpty()
                ? effective
                : effective.stream()
                        .filter(deletion -> deletion.test() == RangeDeletion.Test.LOOK_UP)
                        .toList();
    }

    /** Returns whether a further deletion should be staged as rows, because it would slow reads or checkpoints. */
    public boolean isFull() {
        return deletions.size() >= MAX_COUNT || listEffective(Long.MAX_VALUE).size() >= MAX_EFFECTIVE_COUNT;
    }

    /** Returns a short list with the effect of all deletions up to {@code timestamp}. The newest comes last. */
    List<RangeDeletion> listEffective(long timestamp) {
        int count = countUpTo(timestamp);
        return count == 0 ? List.of() : effectiveLists.get(count - 1);
    }

    RangeDeletions append(RangeDeletion deletion) {
        List<RangeDeletion> all = new ArrayList<>(deletions);
        all.add(deletion);
        List<List<RangeDeletion>> lists = new ArrayList<>(effectiveLists);
        lists.add(addEffective(listEffective(Long.MAX_VALUE), deletion));
        return new RangeDeletions(Collections.unmodifiableList(all), lists);
    }

    RangeDeletions remove(long timestamp) {
        return of(deletions.stream()
                .filter(deletion -> deletion.timestamp() != timestamp)
                .toList());
    }

    /** Omits the oldest deletions up to {@code since} that affect none of {@code layers}. */
    RangeDeletions removePurged(List<Layer> layers, long since) {
        int count = (int) listBetween(0, since).stream()
                .takeWhile(deletion -> deletion.test() != RangeDeletion.Test.LOOK_UP
                        && layers.stream().noneMatch(deletion::affectsLayer))
                .count();
        return count == 0 ? this : of(deletions.subList(count, deletions.size()));
    }

    /** Returns whether the deletions up to {@code since} are so many that all layers should be merged. */
    boolean needsFullPurge(List<Layer> layers, long since) {
        return countUpTo(since) >= MAX_COUNT / 2 && layers.stream().anyMatch(deletions.getFirst()::affectsLayer);
    }

    /** Returns those of {@code layers} from which a merge at {@code since} is expected to remove entries. */
    List<Layer> listPurgeableLayers(List<Layer> layers, long since) {
        List<RangeDeletion> effective = listEffective(since);
        return effective.isEmpty()
                ? List.of()
                : layers.stream()
                        .filter(layer -> effective.stream()
                                .anyMatch(deletion -> deletion.affectsLayer(layer)
                                        && layer.getRuns().stream().anyMatch(deletion::overlapsRun)))
                        .toList();
    }

    /** Estimates the entries of {@code layers} that the deletions up to {@code lastTimestamp} select. */
    long estimateDeletedCount(List<Layer> layers, long lastTimestamp) {
        long entryCount = 0;
        long purgedTimestamp = lastTimestamp;
        for (Layer layer : listPurgeableLayers(layers, lastTimestamp)) {
            entryCount += layer.getEntryCount();
            purgedTimestamp = Math.min(purgedTimestamp, Math.max(layer.getMinTimestamp(), layer.getPurgeTimestamp()));
        }
        long rowCount = 0;
        for (RangeDeletion deletion : listBetween(purgedTimestamp, lastTimestamp)) {
            rowCount += deletion.rowCount();
        }
        return Math.min(entryCount, rowCount);
    }

    private static List<RangeDeletion> addEffective(List<RangeDeletion> earlier, RangeDeletion deletion) {
        List<RangeDeletion> effective = new ArrayList<>(1);
        RangeDeletion combined = deletion;
        for (RangeDeletion other : earlier) {
            if (deletion.subsumes(other)) {
                combined = combined.absorb(other);
            } else {
                effective.add(other);
            }
        }
        effective.add(combined);
        return List.copyOf(effective);
    }

    private int countUpTo(long timestamp) {
        int low = 0;
        int high = deletions.size();
        if (high == 0 || deletions.get(high - 1).timestamp() <= timestamp) {
            return high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (deletions.get(middle).timestamp() <= timestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
