package dev.tidemark.commit.outcome;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds and decodes a row of an outcome table, which holds the outcomes of one transaction and of its followers.
 * The row's timestamp is that of the last of them. Their timestamps are consecutive, or equal if they commit a stage.
 */
public final class OutcomeRow {
    /** The first byte of the last column. In a row of release 0.1.0, that is the component mask 7 of {@link SingleOutcome}. */
    private static final int VERSION = 9;

    /** The version of release 0.2.0, whose transactions have no signature. */
    private static final int UNSIGNED_VERSION = 8;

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
        return createFence(id, timestamp, false);
    }

    /** Like {@link #createFence(TransactionId, long)}, with the value of {@link Outcome#isUnknown}. */
    public static RowChange createFence(TransactionId id, long timestamp, boolean isUnknown) {
        OutcomeRow row = new OutcomeRow(id, false, isUnknown ? Outcome.UNKNOWN_STAGE_ID : 0);
        row.addTransaction(null, 0);
        return row.createInsertion(timestamp);
    }

    /** Starts the outcome of the next transaction. {@code statementCount} calls of {@link #addOutput} must follow. */
    public void addTransaction(@Nullable Bytes signature, int statementCount) {
        details.writeBytes((signature == null ? Bytes.EMPTY : signature).getArray());
        details.writeUnsigned(statementCount);
    }

    /** Adds the result of {@link StatementOutput#encode}. */
    public void addOutput(Bytes output) {
        details.writeRaw(output.getArray(), 0, output.getLength());
    }

    private RowChange createInsertion(long lastTimestamp) {
        Row keyColumns = firstId.getKeyColumns();
        return new RowChange(
                KeyCodec.encodeRow(keyColumns),
                null,
                Row.of(keyColumns.get(0), keyColumns.get(1), lastTimestamp, Bytes.wrap(details.toByteArray())));
    }

    /**
     * Passes {@code consumer} the id of each table that gets a row, and the insertion. The result rows of a permanent id go to
     * a second row, which expires.
     */
    public void createInsertions(long lastTimestamp, BiConsumer<Integer, RowChange> consumer) {
        RowChange insertion = createInsertion(lastTimestamp);
        if (firstId.isPermanent()) {
            Row row = Objects.requireNonNull(insertion.newRow());
            Row compactRow = removeResultRows(row);
            consumer.accept(SystemTables.PERMANENT_OUTCOMES.id(), new RowChange(insertion.key(), null, compactRow));
            if (compactRow.equals(row)) {
                return;
            }
        }
        consumer.accept(SystemTables.EXPIRING_OUTCOMES.id(), insertion);
    }

    /** Returns {@code row} without the values that its statements returned. */
    public static Row removeResultRows(Row row) {
        return createCompactRow(decode(row), getTimestamp(row));
    }

    /** As {@link #removeResultRows}, with only the transactions up to {@code timestamp}, which precedes the row's. Returns null if there are none. */
    public static @Nullable Row retainOutcomesUpTo(Row row, long timestamp) {
        List<Outcome> outcomes = decode(row);
        long retainedCount = outcomes.size() - (getTimestamp(row) - timestamp);
        return retainedCount > 0 ? createCompactRow(outcomes.subList(0, (int) retainedCount), timestamp) : null;
    }

    private static Row createCompactRow(List<Outcome> outcomes, long lastTimestamp) {
        Outcome first = outcomes.getFirst();
        OutcomeRow compact = new OutcomeRow(first.id(), first.committed(), first.stageId());
        for (Outcome outcome : outcomes) {
            compact.addTransaction(
                    outcome.signature() == null
                            ? null
                            : outcome.signature().withAnsweredQueries(List.of()).encode(),
                    outcome.outputs().size());
            for (StatementOutput output : outcome.outputs()) {
                compact.addOutput(
                        new StatementOutput(output.rowCount(), List.of(), output.isQuery(), output.resultTypeHash())
                                .encode());
            }
        }
        return Objects.requireNonNull(compact.createInsertion(lastTimestamp).newRow());
    }

    public static long getTimestamp(Row row) {
        return row.getLong(SystemTables.OUTCOME_TIMESTAMP_COLUMN);
    }

    /** Returns the outcomes in {@code row}, in the order of their transactions. */
    public static List<Outcome> decode(Row row) {
        TransactionId firstId = TransactionId.fromKeyColumns(row);
        long lastTimestamp = getTimestamp(row);
        byte[] details = ((Bytes) Objects.requireNonNull(row.get(3))).getArray();
        ByteReader reader = new ByteReader(details);
        int version = reader.readByte();
        if (version != VERSION && version != UNSIGNED_VERSION) {
            SingleOutcome single = SINGLE_CODEC.decode(details);
            return List.of(
                    new Outcome(firstId, lastTimestamp, single.committed(), single.outputs(), single.stageId(), null));
        }
        boolean committed = reader.readByte() != 0;
        long stageId = reader.readUnsigned();
        List<RecordedTransaction> transactions = readTransactions(reader, version);
        List<Outcome> outcomes = new ArrayList<>(transactions.size());
        for (int index = 0; index < transactions.size(); index++) {
            outcomes.add(new Outcome(
                    index == 0 ? firstId : Objects.requireNonNull(firstId.findFollower(index)),
                    stageId != 0 ? lastTimestamp : lastTimestamp - (transactions.size() - 1 - index),
                    committed,
                    transactions.get(index).outputs(),
                    stageId,
                    transactions.get(index).signature()));
        }
        return outcomes;
    }

    private record RecordedTransaction(@Nullable OutcomeSignature signature, List<StatementOutput> outputs) {}

    private static List<RecordedTransaction> readTransactions(ByteReader reader, int version) {
        List<RecordedTransaction> transactions = new ArrayList<>();
        while (reader.hasRemaining()) {
            byte[] signature = version == UNSIGNED_VERSION ? Bytes.EMPTY.getArray() : reader.readBytes();
            List<StatementOutput> outputs = new ArrayList<>();
            for (int count = reader.readCount(); count > 0; count--) {
                outputs.add(OUTPUT_CODEC.read(reader));
            }
            transactions.add(new RecordedTransaction(
                    signature.length == 0 ? null : OutcomeSignature.decode(signature), outputs));
        }
        return transactions;
    }
}
