package dev.tidemark.commit.outcome;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteReader;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Builds and decodes a row of {@link SystemTables#OUTCOMES}, which holds the outcomes of one transaction and of its followers.
 * The row's timestamp is that of the last of them. Their timestamps are consecutive, or equal if they commit a stage.
 */
public final class OutcomeRow {
    /** The first byte of the last column. In a row of release 0.1.0, that is the component mask 7 of {@link SingleOutcome}. */
    private static final int VERSION = 8;

    private static final Codec<SingleOutcome> SINGLE_CODEC = Codec.of(SingleOutcome.class);
    private static final Codec<StatementOutput> OUTPUT_CODEC = Codec.of(StatementOutput.class);

    private final TransactionId firstId;
    private final ByteWriter details = new ByteWriter(64);

    /** The last column as release 0.1.0 wrote it. */
    private record SingleOutcome(boolean committed, List<StatementOutput> outputs, long stageId) {}

    private OutcomeRow(TransactionId firstId, boolean committed, long stageId) {
        this.firstId = firstId;
        details.writeByte(VERSION);
        details.writeByte(committed ? 1 : 0);
        details.writeUnsigned(stageId);
    }

    /** Starts the row of committed transactions. {@code stageId} is that of the stage that they commit, or 0. */
    public static OutcomeRow startCommitted(TransactionId firstId, long stageId) {
        return new OutcomeRow(firstId, true, stageId);
    }

    /** Returns the insertion that records that {@code id} will never commit. */
    public static RowChange createFence(TransactionId id, long timestamp) {
        OutcomeRow row = new OutcomeRow(id, false, 0);
        row.addTransaction(0);
        return row.createInsertion(timestamp);
    }

    /** Starts the outcome of the next transaction. {@code statementCount} calls of {@link #addOutput} must follow. */
    public void addTransaction(int statementCount) {
        details.writeUnsigned(statementCount);
    }

    /** Adds the result of {@link StatementOutput#encode}. */
    public void addOutput(Bytes output) {
        details.writeRaw(output.getArray(), 0, output.getLength());
    }

    public RowChange createInsertion(long lastTimestamp) {
        Row keyColumns = firstId.getKeyColumns();
        return new RowChange(
                KeyCodec.encodeRow(keyColumns),
                null,
                Row.of(keyColumns.get(0), keyColumns.get(1), lastTimestamp, Bytes.wrap(details.toByteArray())));
    }

    /** Returns the outcomes in {@code row}, in the order of their transactions. */
    public static List<Outcome> decode(Row row) {
        String name = (String) Objects.requireNonNull(row.get(0));
        TransactionId firstId =
                row.getLong(1) == 0 ? new TransactionId.Request(name) : new TransactionId.Session(name, row.getLong(1));
        long lastTimestamp = row.getLong(SystemTables.OUTCOME_TIMESTAMP_COLUMN);
        byte[] details = ((Bytes) Objects.requireNonNull(row.get(3))).getArray();
        ByteReader reader = new ByteReader(details);
        if (reader.readByte() != VERSION) {
            SingleOutcome single = SINGLE_CODEC.decode(details);
            return List.of(new Outcome(firstId, lastTimestamp, single.committed(), single.outputs(), single.stageId()));
        }
        boolean committed = reader.readByte() != 0;
        long stageId = reader.readUnsigned();
        List<List<StatementOutput>> transactions = readTransactions(reader);
        List<Outcome> outcomes = new ArrayList<>(transactions.size());
        for (int index = 0; index < transactions.size(); index++) {
            outcomes.add(new Outcome(
                    index == 0 ? firstId : Objects.requireNonNull(firstId.findFollower(index)),
                    stageId != 0 ? lastTimestamp : lastTimestamp - (transactions.size() - 1 - index),
                    committed,
                    transactions.get(index),
                    stageId));
        }
        return outcomes;
    }

    private static List<List<StatementOutput>> readTransactions(ByteReader reader) {
        List<List<StatementOutput>> transactions = new ArrayList<>();
        while (reader.hasRemaining()) {
            List<StatementOutput> outputs = new ArrayList<>();
            for (int count = reader.readCount(); count > 0; count--) {
                outputs.add(OUTPUT_CODEC.read(reader));
            }
            transactions.add(outputs);
        }
        return transactions;
    }
}
