package dev.tidemark.systemtests.operations;

import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.server.backup.BackupRecord;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Waits for the archive of a cluster, and reads backup files. */
final class Archives {
    private Archives() {}

    static ArchiveStatus waitForStatus(TestCluster cluster, String description, Predicate<ArchiveStatus> condition) {
        TestCluster.waitUntil(
                description,
                () -> cluster.getReport().archive() instanceof ArchiveStatus status && condition.test(status));
        return cluster.getReport().archive();
    }

    /** Waits until everything that has committed so far can be restored. */
    static ArchiveStatus waitUntilRestorable(TestCluster cluster) {
        long timestamp = cluster.getReport().lastTimestamp();
        return waitForStatus(
                cluster,
                "the present is restorable",
                status -> status.restorableSince() > 0 && status.archivedTimestamp() >= timestamp);
    }

    static int findArchiverId(TestCluster cluster) throws IOException {
        for (int nodeId = 1; ; nodeId++) {
            String output =
                    Files.readString(cluster.getLocalCluster().getNode(nodeId).getLogFile());
            if (output.lastIndexOf("this node writes") > output.lastIndexOf("this node no longer writes")) {
                return nodeId;
            }
        }
    }

    /** Runs {@code backup export} with the archive of {@code cluster}, which need not be running. */
    static CommandResult exportBackup(TestCluster cluster, Object time, Path file) throws Exception {
        Files.deleteIfExists(file);
        return CommandResult.runTidemark(
                "backup",
                "export",
                file,
                "--until",
                time,
                "--work-dir",
                file.getParent(),
                "--data-dir",
                cluster.getLocalCluster().getDirectory());
    }

    static List<BackupRecord> readRecords(Path file) throws IOException {
        List<BackupRecord> records = new ArrayList<>();
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file)).position(2 * Integer.BYTES);
        while (input.hasRemaining()) {
            byte[] encoded = new byte[input.getInt()];
            input.position(input.position() + Integer.BYTES).get(encoded);
            records.add(Codec.of(BackupRecord.class).decode(encoded));
        }
        return records;
    }

    /** Returns the sorted rows of each of the users' tables in {@code file}, by name. Their columns must be integers or text. */
    static Map<String, List<String>> readTables(Path file) throws IOException {
        List<BackupRecord> records = readRecords(file);
        Map<String, List<String>> rowsByName = new TreeMap<>();
        for (TableDefinition table :
                ((BackupRecord.Header) records.getFirst()).catalog().tables().values()) {
            if (table.kind() == TableKind.BASE) {
                rowsByName.put(
                        table.name(),
                        records.stream()
                                .filter(record ->
                                        record instanceof BackupRecord.Block block && block.tableId() == table.id())
                                .flatMap(record -> ((BackupRecord.Block) record).rows().stream())
                                .map(row -> IntStream.range(0, row.getWidth())
                                        .filter(index ->
                                                !table.columns().get(index).hidden())
                                        .mapToObj(row::get)
                                        .toList()
                                        .toString())
                                .sorted()
                                .toList());
            }
        }
        return rowsByName;
    }
}
