package dev.tidemark.commit.outcome;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.List;
import java.util.Objects;

/**
 * The recorded end of a transaction: committed, or fenced so that it never will.
 *
 * @param outputs the output of each statement. For a staged transaction the rows are only the sequencer's corrections.
 * @param stageId the stage that the transaction committed, or 0
 */
public record Outcome(
        TransactionId id, long timestamp, boolean committed, List<StatementOutput> outputs, long stageId) {
    private static final Codec<Details> CODEC = Codec.of(Details.class);

    /** The contents of the last column of an outcome row. */
    private record Details(boolean committed, List<StatementOutput> outputs, long stageId) {}

    public static Outcome createFence(TransactionId id, long timestamp) {
        return new Outcome(id, timestamp, false, List.of(), 0);
    }

    /** Decodes a row of {@link SystemTables#OUTCOMES}. */
    public static Outcome fromRow(Row row) {
        String name = (String) Objects.requireNonNull(row.get(0));
        TransactionId id =
                row.getLong(1) == 0 ? new TransactionId.Request(name) : new TransactionId.Session(name, row.getLong(1));
        Details details = CODEC.decode(((Bytes) Objects.requireNonNull(row.get(3))).getArray());
        return new Outcome(
                id,
                row.getLong(SystemTables.OUTCOME_TIMESTAMP_COLUMN),
                details.committed(),
                details.outputs(),
                details.stageId());
    }

    /** Returns the insertion that records this outcome. */
    public TableChanges toChanges() {
        Row keyColumns = id.getKeyColumns();
        Row row = Row.of(
                keyColumns.get(0),
                keyColumns.get(1),
                timestamp,
                Bytes.wrap(CODEC.encode(new Details(committed, outputs, stageId))));
        return new TableChanges(
                SystemTables.OUTCOMES.id(),
                false,
                List.of(new RowChange(KeyCodec.encodeRow(keyColumns), null, Row.wrapEncoded(row.getEncoded()))));
    }

    /** Returns the sum of the row counts of the statements that write. */
    public long getRowCount() {
        return outputs.stream()
                .filter(output -> !output.isQuery())
                .mapToLong(StatementOutput::rowCount)
                .sum();
    }
}
