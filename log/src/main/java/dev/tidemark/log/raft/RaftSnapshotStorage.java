package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import dev.tidemark.log.store.LogSnapshot;
import dev.tidemark.log.store.SnapshotFile;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Presents the {@link SnapshotFile} to JRaft. A snapshot holds only the catalog and the topology, so it travels inside
 * the InstallSnapshot request, as a data URI, and needs no file transfer protocol.
 */
final class RaftSnapshotStorage implements SnapshotStorage {
    private static final String URI_PREFIX = "data:;base64,";

    private final SnapshotFile file;

    RaftSnapshotStorage(SnapshotFile file) {
        this.file = file;
    }

    @Override
    public boolean init(Void options) {
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return false;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {
        throw new UnsupportedOperationException("snapshot throttling");
    }

    @Override
    public SnapshotWriter create() {
        return new RaftSnapshotWriter(file);
    }

    @Override
    public @Nullable SnapshotReader open() {
        LogSnapshot snapshot = file.findSnapshot();
        return snapshot == null ? null : new Reader(snapshot);
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        Copier copier = startToCopyFrom(uri, options);
        copier.join();
        return copier.getReader();
    }

    @Override
    public Copier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        return new Copier(LogSnapshot.CODEC.decode(Base64.getDecoder().decode(uri.substring(URI_PREFIX.length()))));
    }

    /** A snapshot in memory. It consists of no files. */
    static final class Reader extends SnapshotReader {
        private final LogSnapshot snapshot;

        Reader(LogSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        LogSnapshot getSnapshot() {
            return snapshot;
        }

        @Override
        public SnapshotMeta load() {
            return RaftConversions.toMeta(snapshot);
        }

        @Override
        public String generateURIForCopy() {
            return URI_PREFIX + Base64.getEncoder().encodeToString(LogSnapshot.CODEC.encode(snapshot));
        }

        @Override
        public String getPath() {
            return snapshot.lastEntry().toString();
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String fileName) {
            return null;
        }

        @Override
        public boolean init(Void options) {
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public void close() {}
    }

    /** Stores a received snapshot in {@link #join}, which JRaft calls without holding a lock. */
    final class Copier extends SnapshotCopier {
        private final LogSnapshot snapshot;

        Copier(LogSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public void join() {
            file.replaceSnapshot(snapshot);
        }

        @Override
        public SnapshotReader getReader() {
            return new Reader(snapshot);
        }

        @Override
        public void start() {}

        /** Does nothing: the snapshot has arrived, and its content is committed whoever leads now. */
        @Override
        public void cancel() {}

        @Override
        public void close() {}
    }
}
