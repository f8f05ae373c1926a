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
    private final long timestamp;
    private final Limits limits;
    private final List<PendingMemtable> pendingMemtables = new ArrayList<>();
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
     * @param maxSortedKeyCount for the keys that one memtable has to sort
     */
    public record Limits(int maxVisitCount, int maxBytes, int maxSortedKeyCount) {}

    private static final class PendingMemtable {
        final Memtable memtable;
        final int keyspaceNumber;
        int chainEnd;

        /** Null if the memtable must be read in the order of its keys. */
        int @Nullable [] versions;

        PendingMemtable(Memtable memtable, int keyspaceNumber) {
            this.memtable = memtable;
            this.keyspaceNumber = keyspaceNumber;
        }
    }

    private static final class Group {
        final byte[] key;
        final long firstKeyWord;
        final long lastKeyWord;

        /** A chain may also have keys outside the range. */
        final boolean isSelected;

        /** The number, from 1, of the keyspace whose layer last had the key. */
        int keyspaceNumber;

        /** The start of the encoded row, up to its sums, which the key determines. It is present if {@link #integerSums} is. */
        byte @Nullable [] encodedKeyColumns;

        long @Nullable [] integerSums;

        /** The sum of the rows that have other types of sums, or that would overflow {@link #integerSums}. */
        byte @Nullable [] otherSum;

        Group(byte[] key, long firstKeyWord, long lastKeyWord, boolean isSelected) {
            this.key = key;
            this.firstKeyWord = firstKeyWord;
            this.lastKeyWord = lastKeyWord;
            this.isSelected = isSelected;
        }
    }

    /** Selects the groups from {@code lowerKey}, inclusive, to {@code upperKey}, exclusive, at {@code timestamp}. */
    public GroupSums(Bytes lowerKey, Bytes upperKey, long timestamp, int keyWidth, Limits limits) {
        this.timestamp = timestamp;
        this.lowerKey = lowerKey.getArray();
        this.upperKey = upperKey.getArray();
        this.prefix = ScanPrefix.findInRange(lowerKey, upperKey);
        this.kind = new ValueKind.Additive(keyWidth);
        this.limits = limits;
    }

    /**
     * Adds the groups of {@code keyspace}, which has no range deletions. It returns false past the limits, and the sums are then unusable. The caller
     * needs its pin only during this call, because what is left to {@link #tryFinish} is on the heap.
     */
    public boolean tryAddKeyspace(Keyspace keyspace) {
        keyspaceCount++;
        List<Layer> layers = keyspace.selectScannedLayers(timestamp, prefix);
        for (int index = 0; index < layers.size(); index++) {
            if (layers.get(index) instanceof Memtable memtable) {
                pendingMemtables.add(new PendingMemtable(memtable, keyspaceCount));
            } else if (!tryAddLayer(layers.get(index), keyspaceCount)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Adds the memtables of all keyspaces, and returns false past the limits. A read of one memtable is a series of dependent cache misses,
     * so each step is a loop over all of them, in which those misses overlap.
     */
    public boolean tryFinish() {
        if (prefix != null) {
            for (PendingMemtable pending : pendingMemtables) {
                pending.chainEnd = pending.memtable.findChainEnd(prefix);
            }
            for (PendingMemtable pending : pendingMemtables) {
                pending.versions = pending.memtable.listShortChain(pending.chainEnd);
            }
            for (PendingMemtable pending : pendingMemtables) {
                if (pending.versions != null) {
                    pending.memtable.selectVisibleVersions(pending.versions, timestamp);
                }
            }
        }
        for (PendingMemtable pending : pendingMemtables) {
            boolean isAdded = pending.versions != null
                    ? tryAddVersions(pending, pending.versions)
                    : pending.memtable.getUnorderedKeyCount(false) <= limits.maxSortedKeyCount()
                            && tryAddLayer(pending.memtable, pending.keyspaceNumber);
            if (!isAdded) {
                return false;
            }
        }
        return true;
    }

    /** Returns about the number of groups that each keyspace had, added over the keyspaces. It includes those whose sum is zero. */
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

    private boolean tryAddVersions(PendingMemtable pending, int[] versions) {
        for (int visible : versions) {
            if (visible != VersionBuffer.NONE) {
                int keyLength = pending.memtable.loadValueAfterKey(visible, version);
                Group group = findOrAddGroup(version.value, version.valueOffset - keyLength, keyLength);
                if (group.isSelected && !tryAddEntry(group, version, pending.keyspaceNumber)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean tryAddLayer(Layer layer, int keyspaceNumber) {
        if (layer.getMinTimestamp() > timestamp || (prefix != null && !layer.mightContainPrefix(prefix))) {
            return true;
        }
        Cursor entry = layer instanceof DeltaLayer deltas
                ? deltas.openBoundedCursor(_ -> null)
                : VisibleCursor.open(layer, timestamp, null);
        for (boolean found = entry.seek(lowerKey); found && entry.compareKey(upperKey) < 0; found = entry.next()) {
            if (!tryAddEntry(findOrAddGroup(entry.key, 0, entry.keyLength), entry, keyspaceNumber)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddEntry(Group group, Cursor entry, int keyspaceNumber) {
        if (group.keyspaceNumber != keyspaceNumber) {
            group.keyspaceNumber = keyspaceNumber;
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

    private Group findOrAddGroup(byte[] array, int offset, int length) {
        long firstWord = Keys.getPrefix(array, offset, length);
        long lastWord = length <= Long.BYTES ? 0 : Keys.getPrefix(array, offset + length - Long.BYTES, Long.BYTES);
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            if (group.lastKeyWord == lastWord
                    && group.firstKeyWord == firstWord
                    && group.key.length == length
                    && (length <= 2 * Long.BYTES || Keys.findMismatch(array, offset, group.key, 0, length) == length)) {
                return group;
            }
        }
        byte[] key = Arrays.copyOfRange(array, offset, offset + length);
        boolean isSelected = Keys.compare(key, length, lowerKey, lowerKey.length) >= 0
                && Keys.compare(key, length, upperKey, upperKey.length) < 0;
        groups.add(new Group(key, firstWord, lastWord, isSelected));
        return groups.getLast();
    }

    /** Returns false without any effect on {@code group} if a sum of {@code entry} is no integer, or overflows. */
    private boolean tryAddIntegers(Group group, Cursor entry) {
        if (group.encodedKeyColumns == null) {
            ByteReader row = entry.readValue();
            group.integerSums = new long[IntegerSums.skipKeyColumns(row, kind.keyWidth())];
            group.encodedKeyColumns = Arrays.copyOfRange(entry.value, entry.valueOffset, row.getPosition());
        }
        int keyBytes = group.encodedKeyColumns.length;
        ByteReader reader = new ByteReader(entry.value, entry.valueOffset + keyBytes, entry.valueLength - keyBytes);
        long[] previousSums = Objects.requireNonNull(group.integerSums);
        int sumCount = previousSums.length;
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
