package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.SegmentLog;
import dev.tidemark.log.store.StoredEntry;
import io.micrometer.core.instrument.Timer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Presents a {@link SegmentLog} to JRaft, whose disk thread groups the waiting entries into one append. */
final class RaftLogStorage implements LogStorage {
    private final SegmentLog log;
    private final EntryEvictor evictor;
    private final Timer syncTimer;

    RaftLogStorage(SegmentLog log, EntryEvictor evictor, Timer syncTimer) {
        this.log = log;
        this.evictor = evictor;
        this.syncTimer = syncTimer;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (StoredEntry stored : log.listMembershipEntries()) {
            LogEntry entry = toRaftEntry(stored);
            options.getConfigurationManager()
                    .add(new ConfigurationEntry(
                            entry.getId(),
                            new Configuration(entry.getPeers()),
                            new Configuration(Objects.requireNonNullElse(entry.getOldPeers(), List.of()))));
        }
        return true;
    }

    /** Does nothing, because {@link RaftLog} owns the store. */
    @Override
    public void shutdown() {}

    @Override
    public long getFirstLogIndex() {
        return log.getFirstIndex();
    }

    @Override
    public long getLastLogIndex() {
        return log.getLastEntry().index();
    }

    /**
     * JRaft checks {@code index} against its first index and reads without a lock, so a truncation can come between. It takes
     * null for corruption, and therefore gets a placeholder that {@link RaftRpcClient} refuses to send. The replicator then
     * probes again and sends the snapshot. No other reader is behind the snapshot.
     */
    @Override
    public @Nullable LogEntry getEntry(long index) {
        StoredEntry stored = log.findEntry(index);
        if (stored != null) {
            return toRaftEntry(stored);
        }
        if (index >= log.getFirstIndex()) {
            return null;
        }
        LogEntry placeholder = new LogEntry(EntryType.ENTRY_TYPE_UNKNOWN);
        placeholder.setId(new LogId(index, 0));
        return placeholder;
    }

    static boolean containsPlaceholder(AppendEntriesRequest request) {
        for (int offset = 0; offset < request.getEntriesCount(); offset++) {
            if (request.getEntries(offset).getType() == EntryType.ENTRY_TYPE_UNKNOWN) {
                return true;
            }
        }
        return false;
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
        StoredEntry stored = log.findEntry(index);
        return stored == null ? 0 : stored.term();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        long startNanos = System.nanoTime();
        List<StoredEntry> stored = new ArrayList<>(entries.size());
        entries.forEach(entry -> stored.add(toStoredEntry(entry)));
        log.appendEntries(stored);
        syncTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        entries.forEach(evictor::recordDurable);
        return entries.size();
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        log.truncatePrefix(firstIndexKept);
        return true;
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        log.truncateSuffix(lastIndexKept);
        return true;
    }

    @Override
    public boolean reset(long nextLogIndex) {
        log.resetLog(nextLogIndex);
        return true;
    }

    private static StoredEntry toStoredEntry(LogEntry entry) {
        boolean isMembership = entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
        byte[] payload = isMembership
                ? Membership.CODEC.encode(new Membership(
                        RaftConversions.toAddresses(entry.getPeers()),
                        RaftConversions.toAddresses(entry.getOldPeers())))
                : RaftConversions.getPayload(entry.getData());
        return new StoredEntry(entry.getId().getTerm(), entry.getId().getIndex(), isMembership, payload);
    }

    private static LogEntry toRaftEntry(StoredEntry stored) {
        LogEntry entry =
                new LogEntry(stored.isMembership() ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(stored.index(), stored.term()));
        if (stored.isMembership()) {
            Membership membership = Membership.CODEC.decode(stored.payload());
            entry.setPeers(RaftConversions.toPeers(membership.replicas()));
            if (!membership.oldReplicas().isEmpty()) {
                entry.setOldPeers(RaftConversions.toPeers(membership.oldReplicas()));
            }
        } else {
            entry.setData(ByteBuffer.wrap(stored.payload()));
        }
        return entry;
    }
}
