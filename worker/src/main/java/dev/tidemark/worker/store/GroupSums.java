package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ValueCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds up a few groups over the layers of the additive keyspaces of several partitions. Addition is commutative, so unlike a {@link
 * RangeScan} it neither sorts nor merges its inputs, and it encodes each sum once. Not thread-safe.
 */
public final class GroupSums {
    private final byte[] lowerKey;
    private final byte[] upperKey;
    private final @Nullable ScanPrefix prefix;
    private final ValueKind.Additive kind;
    private final Limits limits;
    private final List<Group> groups = new ArrayList<>();
    private final Cursor version = new SingleEntryCursor();
    private long[] pendingSums = new long[0];
    private int keyspaceCount;
    private int visitCount;
    private long byteCount;

    /**
     * Bounds the work of one instance.
     *
     * @param maxVisitCount for the keyspaces and the groups of each
     * @param maxBytes for the rows of those groups
     * @param maxSortedKeyCount for the keys that the memtables of one keyspace have to sort
     */
    public record Limits(int maxVisitCount, int maxBytes, int maxSortedKeyCount) {}

    private static final class Group {
        final byte[] key;
        final long keyPrefix;

        /** The value of {@link #keyspaceCount} when a layer last had the key. */
        int keyspaceNumber;

        /** The start of the encoded row, up to its sums. It is present if {@link #integerSums} is. */
        byte @Nullable [] encodedKeyColumns;

        long @Nullable [] integerSums;

        /** The sum of the rows that have other types of sums, or that would overflow {@link #integerSums}. */
        byte @Nullable [] otherSum;

        Group(byte[] key, long keyPrefix) {
            this.key = key;
            this.keyPrefix = keyPrefix;
        }
    }

    /** Selects the groups from {@code lowerKey}, inclusive, to {@code upperKey}, exclusive. */
    public GroupSums(Bytes lowerKey, Bytes upperKey, int keyWidth, Limits limits) {
        this.lowerKey = lowerKey.getArray();
        this.upperKey = upperKey.getArray();
        this.prefix = ScanPrefix.findInRange(lowerKey, upperKey);
        this.kind = new ValueKind.Additive(keyWidth);
        this.limits = limits;
    }

    /** Adds the groups of {@code keyspace}, which has no range deletions, at {@code timestamp}. Returns false past the limits; the sums are then unusable. */
    public boolean tryAddKeyspace(Keyspace keyspace, long timestamp) {
        keyspaceCount++;
        List<Layer> layers = keyspace.selectScannedLayers(timestamp, prefix);
        int sortedKeyCount = 0;
        for (int index = 0; index < layers.size(); index++) {
            Layer layer = layers.get(index);
            if (layer.getMinTimestamp() > timestamp) {
                continue;
            }
            if (layer instanceof Memtable memtable) {
                if (prefix != null && memtable.findShortChain(prefix) instanceof int[] newestVersions) {
                    if (!tryAddChain(memtable, newestVersions, timestamp)) {
                        return false;
                    }
                    continue;
                }
                sortedKeyCount += memtable.getUnorderedKeyCount(false);
            }
            if (sortedKeyCount > limits.maxSortedKeyCount() || !tryAddLayer(layer, timestamp)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of groups that each keyspace had, added over the keyspaces. It includes those whose sum is zero. */
    public int getVisitCount() {
        return visitCount;
    }

    /** Returns the additive row of each group whose sum is not zero, in no particular order. */
    public List<byte[]> listRows() {
        List<byte[]> rows = new ArrayList<>(groups.size());
        ByteWriter writer = new ByteWriter(64);
        for (Group group : groups) {
            if (kind.addDeltas(group.otherSum, encodeIntegerSums(group, writer)) instanceof byte[] row) {
                rows.add(row);
            }
        }
        return rows;
    }

    private boolean tryAddChain(Memtable memtable, int[] versions, long timestamp) {
        memtable.selectVisibleVersions(versions, timestamp);
        for (int visible : versions) {
            if (visible != VersionBuffer.NONE) {
                memtable.loadVersion(visible, version);
                if (version.compareKey(lowerKey) >= 0 && version.compareKey(upperKey) < 0 && !tryAddEntry(version)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean tryAddLayer(Layer layer, long timestamp) {
        if (prefix != null && !layer.mightContainPrefix(prefix)) {
            return true;
        }
        Cursor entry = layer instanceof DeltaLayer deltas
                ? deltas.openBoundedCursor(_ -> null)
                : VisibleCursor.open(layer, timestamp, null);
        for (boolean found = entry.seek(lowerKey); found && entry.compareKey(upperKey) < 0; found = entry.next()) {
            if (!tryAddEntry(entry)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddEntry(Cursor entry) {
        Group group = findOrAddGroup(entry);
        if (group.keyspaceNumber != keyspaceCount) {
            group.keyspaceNumber = keyspaceCount;
            visitCount++;
            byteCount += Math.max(0, entry.valueLength);
        }
        if (keyspaceCount + visitCount > limits.maxVisitCount()
                || Math.max(byteCount, entry.valueLength) > limits.maxBytes()) {
            return false;
        }
        if (!entry.isTombstone() && (entry.mappedBlock != null || !tryAddIntegers(group, entry))) {
            group.otherSum = kind.addDeltas(group.otherSum, entry.copyValue());
        }
        return true;
    }

    private Group findOrAddGroup(Cursor entry) {
        long keyPrefix = Keys.getPrefix(entry.key, 0, entry.keyLength);
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            if (group.keyPrefix == keyPrefix && entry.compareKey(group.key) == 0) {
                return group;
            }
        }
        groups.add(new Group(entry.copyKey(), keyPrefix));
        return groups.getLast();
    }

    /** Returns false without any effect on {@code group} if a sum of {@code entry} is no integer, or overflows. */
    private boolean tryAddIntegers(Group group, Cursor entry) {
        ByteReader reader = new ByteReader(entry.value, entry.valueOffset, entry.valueLength);
        int sumCount = IntegerSums.skipKeyColumns(reader, kind.keyWidth());
        long[] previousSums = group.integerSums;
        if (previousSums == null) {
            group.encodedKeyColumns = Arrays.copyOfRange(entry.value, entry.valueOffset, reader.getPosition());
            previousSums = new long[sumCount];
            group.integerSums = previousSums;
        }
        long[] sums = pendingSums.length == sumCount ? pendingSums : new long[sumCount];
        for (int index = 0; index < sumCount; index++) {
            if (reader.readByte() != ValueCodec.LONG) {
                return false;
            }
            long addend = reader.readSigned();
            sums[index] = previousSums[index] + addend;
            if (IntegerSums.hasOverflowed(previousSums[index], addend, sums[index])) {
                return false;
            }
        }
        group.integerSums = sums;
        pendingSums = previousSums;
        return true;
    }

    /** Returns null if all are zero. */
    private static byte @Nullable [] encodeIntegerSums(Group group, ByteWriter writer) {
        if (group.integerSums == null) {
            return null;
        }
        byte[] keyColumns = Objects.requireNonNull(group.encodedKeyColumns);
        writer.reset();
        writer.writeRaw(keyColumns, 0, keyColumns.length);
        boolean isZero = true;
        for (long sum : group.integerSums) {
            writer.writeByte(ValueCodec.LONG);
            writer.writeSigned(sum);
            isZero &= sum == 0;
        }
        return isZero ? null : writer.toByteArray();
    }
}
