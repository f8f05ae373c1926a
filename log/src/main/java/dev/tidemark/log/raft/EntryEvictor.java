package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.SegmentList;
import java.lang.reflect.Field;
import java.util.concurrent.locks.Lock;

/**
 * Removes durable entries from JRaft's memory. By itself JRaft keeps an entry until it is also applied, and refuses new ones
 * while its memory is full. A new leader commits nothing until a follower has all of its log, so a follower that lags by more
 * than that memory would wait forever.
 *
 * <p>JRaft reads an evicted entry from the disk, as it does after a restart. It has no interface for eviction, so this class
 * uses private fields of release 1.4.1; {@code BacklogRecoveryTest} fails if they change. Only JRaft's disk thread calls it.
 */
final class EntryEvictor {
    private static final Field LOG_MANAGER = findField(NodeImpl.class, "logManager");
    private static final Field ENTRIES = findField(LogManagerImpl.class, "logsInMemory");
    private static final Field WRITE_LOCK = findField(LogManagerImpl.class, "writeLock");

    private final NodeImpl node;
    private final long intervalBytes;
    private long bytesSinceEviction;

    /** Evicts once per {@code intervalBytes} of written entries, so that JRaft's lock is rarely taken. */
    EntryEvictor(NodeImpl node, long intervalBytes) {
        this.node = node;
        this.intervalBytes = intervalBytes;
    }

    /** Notes that the disk holds {@code entry} and all entries before it. */
    void recordDurable(LogEntry entry) {
        bytesSinceEviction += entry.estimatedSize();
        if (bytesSinceEviction >= intervalBytes) {
            bytesSinceEviction = 0;
            evictUpTo(entry);
        }
    }

    /** If memory no longer holds {@code entry} itself, a truncation may be queued, and the disk is not a copy of memory. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    private void evictUpTo(LogEntry entry) {
        Object manager = readField(LOG_MANAGER, node);
        SegmentList<LogEntry> entries = (SegmentList<LogEntry>) readField(ENTRIES, manager);
        Lock lock = (Lock) readField(WRITE_LOCK, manager);
        long index = entry.getId().getIndex();
        lock.lock();
        try {
            long offset =
                    entries.isEmpty() ? -1 : index - entries.peekFirst().getId().getIndex();
            if (offset >= 0 && offset < entries.size() && entries.get((int) offset) == entry) {
                entries.removeFromFirstWhen(held -> held.getId().getIndex() <= index);
            }
        } finally {
            lock.unlock();
        }
    }

    private static Field findField(Class<?> type, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError(type.getName() + " has no field " + name + "; expected JRaft 1.4.1", e);
        }
    }

    private static Object readField(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }
}
