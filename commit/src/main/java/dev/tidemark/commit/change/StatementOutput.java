package dev.tidemark.commit.change;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import java.util.List;

/**
 * What a statement tells its client.
 *
 * @param rows its RETURNING rows, or the rows of a query before they are sorted
 * @param resultTypeHash the {@link ExecutablePlan#getResultTypeHash} of the plan that produced {@code rows}
 */
public record StatementOutput(long rowCount, List<Update> rows, boolean isQuery, int resultTypeHash) {
    private static final Codec<StatementOutput> CODEC = Codec.of(StatementOutput.class);

    public static StatementOutput decode(Bytes encoded) {
        return CODEC.decode(encoded.getArray());
    }

    /**
     * Returns whether {@link #rows} is the whole result. The output of a large result holds only the sequencer's corrections,
     * and an expired one holds nothing; the diffs of neither add up to {@link #rowCount}.
     */
    public boolean hasAllRows() {
        long diffSum = 0;
        for (Update update : rows) {
            diffSum += update.diff();
        }
        return diffSum == rowCount;
    }

    /** Returns the encoding that commit requests, responses and outcomes share. */
    public Bytes encode() {
        ByteWriter writer = new ByteWriter(32);
        CODEC.write(writer, this);
        return Bytes.wrap(writer.toByteArray());
    }
}
