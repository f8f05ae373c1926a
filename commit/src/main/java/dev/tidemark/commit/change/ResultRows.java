package dev.tidemark.commit.change;

import com.google.common.base.Verify;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows that a statement will return after its commit, in order. Large results move to a temporary file. Not thread-safe. */
public final class ResultRows implements AutoCloseable {
    private static final int MAX_MEMORY_ROW_COUNT = 32_768;
    private static final int MAX_MEMORY_BYTES = 8 << 20;
    private static final int BATCH_ROW_COUNT = 1024;

    private final List<Update> memoryRows = new ArrayList<>(1);
    private final SizeBudget memoryBudget = new SizeBudget(MAX_MEMORY_ROW_COUNT, MAX_MEMORY_BYTES);
    private @Nullable Multiset<Row> retractions;
    private @Nullable FileChannel file;
    private @Nullable DataOutputStream fileOutput;
    private long fileRowCount;

    /** Adds a row, or with a negative {@code diff} retracts one. */
    public void add(Row row, long diff) {
        if (diff < 0) {
            retractions = retractions == null ? new Multiset<>() : retractions;
            retractions.add(row, -diff);
        } else if (memoryBudget.isExceeded()) {
            writeToFile(row, diff);
        } else {
            memoryRows.add(new Update(row, diff));
            memoryBudget.add(row);
        }
    }

    /** Returns the rows of a result that is small enough for a commit request. */
    List<Update> toList() {
        Verify.verify(file == null, "the result is not in memory");
        if (retractions != null) {
            List<Update> remaining = removeRetracted(memoryRows);
            memoryRows.clear();
            memoryRows.addAll(remaining);
        }
        return List.copyOf(memoryRows);
    }

    /** Returns the rows. The cursor takes over the temporary file. */
    public UpdateCursor openCursor() {
        return new UpdateCursor() {
            private boolean memoryConsumed;
            private @Nullable DataInputStream fileInput;

            @Override
            public @Nullable List<Update> next() {
                if (!memoryConsumed) {
                    memoryConsumed = true;
                    return removeRetracted(memoryRows);
                }
                if (fileRowCount == 0) {
                    return null;
                }
                try {
                    fileInput = fileInput == null ? openFileInput() : fileInput;
                    return removeRetracted(readBatch(fileInput));
                } catch (IOException e) {
                    throw createFileError(e);
                }
            }

            @Override
            public void close() {
                ResultRows.this.close();
            }
        };
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createFileError(e);
        }
    }

    private List<Update> removeRetracted(List<Update> rows) {
        Multiset<Row> pending = retractions;
        if (pending == null) {
            return rows;
        }
        List<Update> remaining = new ArrayList<>(rows.size());
        for (Update update : rows) {
            long cancelledCount = Math.min(update.diff(), pending.getCount(update.row()));
            pending.add(update.row(), -cancelledCount);
            if (cancelledCount < update.diff()) {
                remaining.add(new Update(update.row(), update.diff() - cancelledCount));
            }
        }
        return remaining;
    }

    private void writeToFile(Row row, long diff) {
        try {
            if (fileOutput == null) {
                file = FileChannel.open(
                        Files.createTempFile("tidemark-result", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                fileOutput = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
            }
            fileOutput.writeLong(diff);
            fileOutput.writeInt(row.getEncoded().length);
            fileOutput.write(row.getEncoded());
            fileRowCount++;
        } catch (IOException e) {
            throw createFileError(e);
        }
    }

    private DataInputStream openFileInput() throws IOException {
        Objects.requireNonNull(fileOutput).flush();
        return new DataInputStream(new BufferedInputStream(
                Channels.newInputStream(Objects.requireNonNull(file).position(0))));
    }

    private List<Update> readBatch(DataInputStream input) throws IOException {
        List<Update> batch = new ArrayList<>();
        for (; fileRowCount > 0 && batch.size() < BATCH_ROW_COUNT; fileRowCount--) {
            long diff = input.readLong();
            batch.add(new Update(Row.wrapEncoded(input.readNBytes(input.readInt())), diff));
        }
        return batch;
    }

    private static SqlException createFileError(IOException cause) {
        return new SqlException(SqlState.IO_ERROR, "cannot use the temporary file of a result: " + cause.getMessage());
    }
}
