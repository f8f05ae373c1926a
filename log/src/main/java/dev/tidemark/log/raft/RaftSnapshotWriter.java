package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.store.LogSnapshot;
import dev.tidemark.log.store.SnapshotFile;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds a captured snapshot, and stores it when JRaft closes the writer without an error. */
final class RaftSnapshotWriter extends SnapshotWriter {
    private final SnapshotFile file;
    private volatile @Nullable LogSnapshot snapshot;

    RaftSnapshotWriter(SnapshotFile file) {
        this.file = file;
    }

    void setState(long lastTimestamp, Bytes state) {
        snapshot = RaftConversions.toSnapshot(getCurrentMeta(), lastTimestamp, state);
    }

    @Override
    public void close() {
        if (isOk()) {
            file.replaceSnapshot(Objects.requireNonNull(snapshot));
        }
    }

    @Override
    public void close(boolean keepDataOnError) {
        close();
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
        return meta.equals(getCurrentMeta());
    }

    @Override
    public boolean addFile(String fileName, Message fileMeta) {
        return false;
    }

    @Override
    public boolean removeFile(String fileName) {
        return false;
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
    public String getPath() {
        return "";
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean init(Void options) {
        return true;
    }
}
