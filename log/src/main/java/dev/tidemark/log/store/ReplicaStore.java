package dev.tidemark.log.store;

import com.google.common.collect.Comparators;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.transport.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of one log replica. Opening it recovers all of its files. Any thread may call any method. */
public final class ReplicaStore implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);

    private final LogSpace space;
    private final ReplicaStateFile stateFile;
    private final Quarantine quarantine;
    private final SnapshotFile snapshotFile;
    private final SegmentLog log;

    /**
     * Opens or creates {@code directory}.
     *
     * @throws IOException if the directory is in use, belongs to another address or has an unknown format version
     */
    public ReplicaStore(Path directory, NodeAddress address, int segmentBytes) throws IOException {
        this(directory, address, segmentBytes, Volume.ofFileSystem(directory));
    }

    ReplicaStore(Path directory, NodeAddress address, int segmentBytes, Volume volume) throws IOException {
        space = new LogSpace(volume);
        SpareFiles spareFiles = new SpareFiles(directory, segmentBytes, volume);
        Path absoluteDirectory = Files.createDirectories(directory).toRealPath();
        FileSync.syncPath(Objects.requireNonNullElse(absoluteDirectory.getParent(), absoluteDirectory));
        stateFile = new ReplicaStateFile(directory.resolve("replica.state"), address, space);
        try {
            quarantine = new Quarantine(directory.resolve("quarantine"), stateFile);
            snapshotFile = new SnapshotFile(directory, quarantine, space, spareFiles);
            log = new SegmentLog(directory, segmentBytes, snapshotFile, quarantine, space, spareFiles);
        } catch (IOException failure) {
            stateFile.close();
            throw failure;
        }
        EntryId lastEntry = getLastEntry();
        if (stateFile.wasMissing() && lastEntry.index() > 0) {
            LOGGER.error("the term and vote in {} are missing or corrupt", directory);
            stateFile.updateState(state -> state.withLostData(true));
        }
        stateFile.updateState(
                state -> state.term() < lastEntry.term() ? state.withVote(lastEntry.term(), address) : state);
    }

    public ReplicaStateFile getStateFile() {
        return stateFile;
    }

    public SnapshotFile getSnapshotFile() {
        return snapshotFile;
    }

    public SegmentLog getLog() {
        return log;
    }

    public boolean isWaitingForSpace() {
        return space.hasWaiters();
    }

    /** Returns the id of the last durable entry, whether it is in the log or in the snapshot. */
    public EntryId getLastEntry() {
        return Comparators.max(log.getLastEntry(), snapshotFile.getLastEntry());
    }

    /** Returns the latest durable membership, committed or not, or null if the replica has stored none. */
    public @Nullable Membership findMembership() {
        List<StoredEntry> entries = log.listMembershipEntries();
        LogSnapshot snapshot = snapshotFile.findSnapshot();
        if (!entries.isEmpty() && (snapshot == null || entries.getLast().getId().isAtLeast(snapshot.lastEntry()))) {
            return Membership.CODEC.decode(entries.getLast().payload());
        }
        return snapshot == null ? null : snapshot.membership();
    }

    /** Returns the id of the entry or snapshot that stores the latest durable membership. */
    public EntryId getMembershipEntry() {
        List<StoredEntry> entries = log.listMembershipEntries();
        return Comparators.max(
                entries.isEmpty() ? EntryId.ORIGIN : entries.getLast().getId(), snapshotFile.getLastEntry());
    }

    /** Deletes the quarantined files, once the peers have supplied their entries again. */
    public void deleteQuarantinedFiles() {
        try {
            quarantine.deleteFiles();
        } catch (IOException failure) {
            LOGGER.warn("cannot delete the quarantined log files", failure);
        }
    }

    @Override
    public void close() throws IOException {
        try (stateFile) {
            log.close();
        }
    }
}
