package dev.tidemark.worker.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Orders the keys of a {@link VersionBuffer}. It is insert-only, and any thread reads it without locks. It is filled either
 * by the writer of the buffer through {@link #findPosition} and {@link #insertKey}, or by readers through {@link
 * #insertMissingKeys}.
 */
final class KeySkipList {
    /** The head node. No link leads to it, so it also marks the end of a level. */
    static final int NONE = 0;

    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MAX_HEIGHT = 12;

    /** A radix sort clears thousands of counters for each digit. */
    private static final int MIN_RADIX_SORTED_KEY_COUNT = 256;
    /** One key in 64 is linked at this level. */
    private static final int EARLIER_KEY_LEVEL = 3;

    private static final int MIN_SAMPLED_KEY_COUNT = 16;

    // A node is an index into the array of words.
    private static final int KEY_PREFIX = 0;
    /** The index of the key in the high half, and one of its versions in the low half. */
    private static final int KEY = 1;

    private static final int LINKS = 2;

    private final VersionBuffer versions;
    private final int[] predecessors = new int[MAX_HEIGHT];
    private final int[] lastNodes = new int[MAX_HEIGHT];
    /** It is replaced by larger copies. An older copy holds all that was written before a reader loaded it. */
    private volatile long[] words = new long[LINKS + MAX_HEIGHT];

    private volatile int height = 1;
    /** The number of keys that {@link #insertMissingKeys} has inserted. */
    private volatile int sortedKeyCount;

    private int wordCount = LINKS + MAX_HEIGHT;

    KeySkipList(VersionBuffer versions) {
        this.versions = versions;
    }

    /** Returns the newest version of {@code key}. If that is {@link VersionBuffer#NONE}, {@link #insertKey} may follow. */
    int findPosition(byte[] key, int keyLength) {
        long[] array = words;
        long prefix = Keys.getPrefix(key, 0, keyLength);
        if (lastNodes[0] == NONE || compareNode(array, lastNodes[0], prefix, key, keyLength) < 0) {
            System.arraycopy(lastNodes, 0, predecessors, 0, MAX_HEIGHT);
            return VersionBuffer.NONE;
        }
        int node = findNode(array, key, keyLength, predecessors);
        boolean isEqual = node != NONE && compareNode(array, node, prefix, key, keyLength) == 0;
        return isEqual ? getNewestVersion(node) : VersionBuffer.NONE;
    }

    /** Inserts the key of {@code version} at the position that was last found. */
    void insertKey(int version) {
        int randomBits = ThreadLocalRandom.current().nextInt();
        int nodeHeight = Math.min(MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(randomBits) / 2);
        int node = wordCount;
        wordCount += LINKS + nodeHeight;
        if (wordCount > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        long[] array = words;
        array[node + KEY_PREFIX] = versions.getKeyPrefix(version);
        array[node + KEY] = (long) versions.getKeyIndex(version) << Integer.SIZE | version;
        for (int level = 0; level < nodeHeight; level++) {
            int link = predecessors[level] + LINKS + level;
            array[node + LINKS + level] = array[link];
            if (array[link] == NONE) {
                lastNodes[level] = node;
            }
            WORDS.setRelease(array, link, (long) node);
        }
        if (nodeHeight > height) {
            height = nodeHeight;
        }
    }

    /** Returns an estimate of the number of keys that {@link #insertMissingKeys} would insert. */
    int getMissingKeyCount() {
        return versions.getKeyCount() - sortedKeyCount;
    }

    /** Inserts the keys that the buffer has received since the last call. {@code scratch} is overwritten. */
    void insertMissingKeys(Cursor scratch) {
        if (versions.getNewestVersion(sortedKeyCount) == VersionBuffer.NONE) {
            return;
        }
        synchronized (this) {
            int[] missing = sortMissingKeys();
            for (int version : missing) {
                versions.loadVersion(version, scratch);
                findPosition(scratch.key, scratch.keyLength);
                insertKey(version);
            }
            sortedKeyCount += missing.length;
        }
    }

    /** Returns the first node at or after {@code key}. */
    int findNode(byte[] key, int keyLength) {
        return findNode(words, key, keyLength, null);
    }

    /** Returns a node some dozens of keys before {@code upperKey}, or {@link #NONE} if few keys precede it. */
    int findEarlierNode(byte[] upperKey) {
        int[] path = new int[MAX_HEIGHT];
        findNode(words, upperKey, upperKey.length, path);
        return path[EARLIER_KEY_LEVEL];
    }

    /** Extrapolates the number of keys in a range from the highest level that links enough of them. */
    long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        long[] array = words;
        int[] path = new int[MAX_HEIGHT];
        findNode(array, lowerKey, lowerKey.length, path);
        long upperPrefix = Keys.getPrefix(upperKey, 0, upperKey.length);
        for (int level = MAX_HEIGHT - 1; ; level--) {
            long count = 0;
            int node = readLink(array, path[level] + LINKS + level);
            for (; node != NONE && compareNode(array, node, upperPrefix, upperKey, upperKey.length) < 0; count++) {
                node = readLink(array, node + LINKS + level);
            }
            if (count >= MIN_SAMPLED_KEY_COUNT || level == 0) {
                return count << (2 * level);
            }
        }
    }

    int getNextNode(int node) {
        return readLink(words, node + LINKS);
    }

    int getNewestVersion(int node) {
        return versions.getNewestVersion((int) (words[node + KEY] >>> Integer.SIZE));
    }

    long getByteCount() {
        return (long) words.length * Long.BYTES;
    }

    /** Returns one version of each missing key. In ascending order, most insertions need no search or a cached one. */
    private int[] sortMissingKeys() {
        IntArrayList missing = new IntArrayList();
        int version = versions.getNewestVersion(sortedKeyCount);
        for (; version != VersionBuffer.NONE; version = versions.getNewestVersion(sortedKeyCount + missing.size())) {
            missing.add(version);
        }
        int[] sorted = missing.toIntArray();
        if (sorted.length < MIN_RADIX_SORTED_KEY_COUNT) {
            IntArrays.mergeSort(sorted, versions::compareKeys);
            return sorted;
        }
        long[] prefixes = new long[sorted.length];
        Arrays.setAll(prefixes, index -> versions.getKeyPrefix(sorted[index]));
        int[] order = PrefixSort.sortPrefixes(prefixes, prefixes.length);
        Arrays.setAll(sorted, position -> missing.getInt(order[position]));
        for (int start = 0, end = 1; start < sorted.length; start = end++) {
            while (end < sorted.length && prefixes[end] == prefixes[start]) {
                end++;
            }
            if (end - start > 1) {
                IntArrays.quickSort(sorted, start, end, versions::compareKeys);
            }
        }
        return sorted;
    }

    /** Returns the first node at or after {@code key}, and stores its predecessor at each level in {@code path}. */
    private int findNode(long[] array, byte[] key, int keyLength, int @Nullable [] path) {
        long prefix = Keys.getPrefix(key, 0, keyLength);
        int node = NONE;
        int successor = NONE;
        for (int level = height - 1; level >= 0; level--) {
            successor = readLink(array, node + LINKS + level);
            while (successor != NONE && compareNode(array, successor, prefix, key, keyLength) < 0) {
                node = successor;
                successor = readLink(array, node + LINKS + level);
            }
            if (path != null) {
                path[level] = node;
            }
        }
        return successor;
    }

    private int compareNode(long[] array, int node, long prefix, byte[] key, int keyLength) {
        int comparison = Long.compareUnsigned(array[node + KEY_PREFIX], prefix);
        return comparison != 0 ? comparison : versions.compareKey((int) array[node + KEY], key, keyLength);
    }

    private static int readLink(long[] array, int index) {
        return (int) (long) WORDS.getAcquire(array, index);
    }
}
