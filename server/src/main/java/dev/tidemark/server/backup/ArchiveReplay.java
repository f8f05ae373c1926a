package dev.tidemark.server.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.log.LogEntry;
import dev.tidemark.server.archive.ArchivedRange;
import dev.tidemark.server.archive.BaseBackup;
import dev.tidemark.server.archive.BaseBackups;
import dev.tidemark.server.archive.DamagedArchiveException;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.ParallelTasks;
import dev.tidemark.server.support.Timestamps;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.replication.OfflineReplicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The state at one timestamp, rebuilt on the local disk by the workers' own code from a base backup and the archived log. */
final class ArchiveReplay implements BackupSource {
    private static final int DOWNLOAD_THREAD_COUNT = 8;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final OfflineReplicas replicas;
    private final long timestamp;
    private ClusterState state;
    private long lastProgressNanos = System.nanoTime();

    private ArchiveReplay(OfflineReplicas replicas, ClusterState start, long timestamp) {
        this.replicas = replicas;
        this.timestamp = timestamp;
        state = start;
    }

    /** Writes the state at {@code timestamp}, which {@code range} can restore, as a backup to {@code file}. It uses {@code workDirectory} for replicas. */
    static BackupFile.Summary writeBackup(
            BaseBackups bases, ArchivedRange range, long timestamp, Path workDirectory, Path file) throws IOException {
        Path directory = workDirectory.resolve("replicas");
        BaseBackup base = downloadAnyBase(bases, range.listBasesFor(timestamp), directory);
        BackupFile.Summary summary;
        try (OfflineReplicas replicas = new OfflineReplicas(
                Volume.ofFileSystem(directory), Runtime.getRuntime().maxMemory() / 4)) {
            for (int partition = 0; partition < base.checkpoints().size(); partition++) {
                replicas.addReplica(directory.resolve(Integer.toString(partition)));
            }
            ArchiveReplay replay = new ArchiveReplay(replicas, base.state(), timestamp);
            range.chain().readEntries(base.state().lastTimestamp(), timestamp, replay::applyEntry);
            summary = BackupWriter.writeFile(replay, file);
        }
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        return summary;
    }

    /** Downloads the first of {@code candidates} that is intact. */
    private static BaseBackup downloadAnyBase(BaseBackups bases, List<BaseBackup> candidates, Path directory)
            throws IOException {
        for (BaseBackup base : candidates) {
            System.err.println("reading the base backup of " + Timestamps.formatTimestamp(base.getTimestamp()));
            Files.createDirectory(directory);
            try (ParallelTasks tasks = new ParallelTasks(DOWNLOAD_THREAD_COUNT, Integer.MAX_VALUE)) {
                for (BaseBackup.ArchivedCheckpoint checkpoint : base.checkpoints()) {
                    Path replica = directory.resolve(
                            Integer.toString(checkpoint.manifest().partition()));
                    tasks.submitTask(0, () -> bases.downloadCheckpoint(base, checkpoint, replica));
                }
                tasks.awaitTasks();
                return base;
            } catch (DamagedArchiveException damage) {
                System.err.println("warning: " + damage.getMessage());
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        throw new OperatorException("every base backup from before that time is damaged");
    }

    @Override
    public BackupRecord.Header getHeader() {
        return new BackupRecord.Header(timestamp, state.catalog(), state.sequences());
    }

    @Override
    public UpdateCursor readBlocks(TableDefinition table) {
        List<Update> partialOutcomes = table.kind() == TableKind.OUTCOMES ? readPartialOutcomes(table) : List.of();
        UpdateCursor rows = replicas.readRows(table.id(), timestamp);
        UpdateCursor lastRows = UpdateCursor.of(partialOutcomes);
        return Cursors.create(
                () -> {
                    List<Update> page = rows.next() instanceof List<Update> next ? next : lastRows.next();
                    return page == null ? null : RowBlock.packPage(page);
                },
                rows::close);
    }

    @Override
    public OutcomeHorizon readOutcomeHorizon() {
        return state.getOutcomeHorizon();
    }

    private void applyEntry(LogEntry entry) throws IOException {
        LogEntry applied = entry.lastTimestamp() > timestamp ? removeCatalogChange(entry) : entry;
        replicas.applyEntry(applied);
        state = state.applyEntry(applied.lastTimestamp(), applied.control());
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            System.err.println("replayed the log up to " + Timestamps.formatTimestamp(entry.lastTimestamp()));
        }
    }

    /** Later rows of an entry are invisible at {@link #timestamp}, but the DDL at its end could drop a table. */
    private static LogEntry removeCatalogChange(LogEntry entry) {
        ByteWriter control = new ByteWriter(entry.control().getLength() + 1);
        LogFormat.decodeControl(entry.control()).stream()
                .filter(record -> !(record instanceof ControlRecord.CatalogChanged))
                .forEach(record -> LogFormat.writeControlRecord(control, record));
        return new LogEntry(
                entry.previousTimestamp(), entry.lastTimestamp(), Bytes.wrap(control.toByteArray()), entry.sections());
    }

    /** The transactions of a pipeline share one row, which the last of them writes. Returns the rows that {@link #timestamp} divides. */
    private List<Update> readPartialOutcomes(TableDefinition table) {
        List<Update> partial = new ArrayList<>();
        if (state.lastTimestamp() > timestamp) {
            replicas.readRows(table.id(), state.lastTimestamp()).drain(update -> {
                if (OutcomeRow.getTimestamp(update.row()) > timestamp
                        && OutcomeRow.retainOutcomesUpTo(update.row(), timestamp) instanceof Row retained) {
                    partial.add(new Update(retained, 1));
                }
            });
        }
        return partial;
    }
}
