package dev.tidemark.server.backup;

import com.google.common.hash.Hashing;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.ParallelTasks;
import dev.tidemark.sql.catalog.SystemTables;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The format of a backup: a magic number and a version, and then each record after its length and CRC32C. */
final class BackupFile {
    private static final int MAGIC = 0x54444D42;
    private static final int FORMAT_VERSION = 3;

    /** The version of releases up to 0.2.0, which has no outcomes. Version 2, up to 0.4.0, is not compressed. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final int MAX_RECORD_BYTES = 256 << 20;
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final Codec<BackupRecord> CODEC = Codec.of(BackupRecord.class);

    private BackupFile() {}

    interface BlockListener {
        void acceptBlock(BackupRecord.Block block) throws IOException;
    }

    /** Returns a pool for compressing, decompressing and hashing blocks. */
    static ParallelTasks createBlockTasks() {
        return new ParallelTasks(Runtime.getRuntime().availableProcessors(), MAX_QUEUED_BYTES);
    }

    static void writeHeader(DataOutputStream output, BackupRecord.Header header) throws IOException {
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
        writeRecord(output, header);
    }

    /** Several threads may call it with one {@code output}. */
    static void writeRecord(DataOutputStream output, BackupRecord record) throws IOException {
        byte[] encoded = CODEC.encode(record);
        int checksum = computeChecksum(encoded);
        synchronized (output) {
            output.writeInt(encoded.length);
            output.writeInt(checksum);
            output.write(encoded);
        }
    }

    /** Fails unless {@code file} is complete and its rows match its digests. */
    static Summary verifyFile(Path file) throws IOException {
        try (InputStream contents = Files.newInputStream(file)) {
            return verifyContents(file, contents);
        }
    }

    /** The same for the {@code contents} of {@code file}. */
    static Summary verifyContents(Path file, InputStream contents) throws IOException {
        Map<Integer, TableDigest> digests = new ConcurrentHashMap<>();
        Summary summary;
        try (ParallelTasks tasks = createBlockTasks()) {
            summary = readBlocks(
                    file,
                    contents,
                    block -> tasks.submitTask(
                            block.byteCount(),
                            () -> TableDigest.addRows(digests, block.tableId(), block.toRowBlock())));
            tasks.awaitTasks();
        }
        summary.header().listTables().forEach(table -> digests.putIfAbsent(table.id(), TableDigest.EMPTY));
        checkContents(file, summary.digests().equals(digests), "its rows differ from its digests");
        digests.keySet().removeIf(tableId -> tableId < SystemTables.FIRST_USER_ID);
        return new Summary(summary.header(), digests, summary.outcomeHorizon());
    }

    /** Passes all blocks to {@code listener} in order. It checks their checksums, and returns the file's digests unchecked. */
    static Summary readBlocks(Path file, BlockListener listener) throws IOException {
        try (InputStream contents = Files.newInputStream(file)) {
            return readBlocks(file, contents, listener);
        }
    }

    private static Summary readBlocks(Path file, InputStream contents, BlockListener listener) throws IOException {
        DataInputStream input = new DataInputStream(new BufferedInputStream(contents));
        try {
            checkContents(file, input.readInt() == MAGIC, "it is no Tidemark backup");
            int version = input.readInt();
            checkContents(
                    file,
                    version >= FIRST_FORMAT_VERSION && version <= FORMAT_VERSION,
                    "it has format version " + version + ", which needs another release");
            BackupRecord.Header header = (BackupRecord.Header) readRecord(file, input);
            BackupRecord record;
            while ((record = readRecord(file, input)) instanceof BackupRecord.Block block) {
                listener.acceptBlock(block);
            }
            BackupRecord.Trailer trailer = (BackupRecord.Trailer) record;
            checkContents(file, input.read() < 0, "further data follows its end");
            return new Summary(header, trailer.digests(), trailer.outcomeHorizon());
        } catch (EOFException truncated) {
            throw createError(file, "it is truncated");
        }
    }

    private static BackupRecord readRecord(Path file, DataInputStream input) throws IOException {
        int length = input.readInt();
        int checksum = input.readInt();
        checkContents(file, length > 0 && length <= MAX_RECORD_BYTES, "a record has an invalid length");
        byte[] encoded = new byte[length];
        input.readFully(encoded);
        checkContents(file, computeChecksum(encoded) == checksum, "a record has a wrong checksum");
        return CODEC.decode(encoded);
    }

    private static int computeChecksum(byte[] encoded) {
        return Hashing.crc32c().hashBytes(encoded).asInt();
    }

    private static void checkContents(Path file, boolean condition, String problem) {
        if (!condition) {
            throw createError(file, problem);
        }
    }

    private static OperatorException createError(Path file, String problem) {
        return new OperatorException("cannot use the backup %s: %s", file, problem);
    }

    /** A backup without its rows. After {@link #verifyFile}, {@code digests} are only those of the users' tables. */
    record Summary(
            BackupRecord.Header header,
            Map<Integer, TableDigest> digests,
            @Nullable OutcomeHorizon outcomeHorizon) {
        String describe() {
            return "%,d rows of %d tables at timestamp %d"
                    .formatted(
                            digests.values().stream()
                                    .mapToLong(TableDigest::rowCount)
                                    .sum(),
                            digests.size(),
                            header.timestamp());
        }
    }
}
