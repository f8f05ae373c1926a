package dev.tidemark.commit.protocol;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.ArrayList;
import java.util.List;

/**
 * The call for small reads by equality. It carries the look-ups of many statements, and no expression. A worker answers each
 * of them whole or declines it, for any reason. The caller then sends {@link WorkerProtocol#READ}, which pages and reports errors.
 */
public final class LookUpProtocol {
    public static final int MAX_LOOK_UPS_PER_CALL = 64;

    /** The worker answers once it has applied the {@link LookUp#getMinTimestamp} of every look-up. */
    public static final Endpoint<LookUpBatch, LookUpResults> LOOK_UP =
            Endpoint.of("worker.look-up", Lane.INTERACTIVE, LookUpBatch.class, LookUpResults.class);

    private LookUpProtocol() {}

    /** The request of one call. */
    public record LookUpBatch(List<LookUp> lookUps) {}

    /**
     * Reads the rows of a table or an index, or the groups of a local accumulation, whose first {@code keyColumnCount} key columns
     * encode to {@code key}. The other components are those of {@link WorkerProtocol.ReadRequest}.
     *
     * @param keyspaceId the id of the table, the index or the accumulation
     * @param partitions the result of {@link #encodePartitions}
     */
    public record LookUp(
            int tableId,
            int keyspaceId,
            int keyColumnCount,
            Bytes key,
            Bytes partitions,
            long timestamp,
            long maxLagMicros,
            int columnCount) {
        public static Bytes encodePartitions(List<Integer> partitions) {
            ByteWriter writer = new ByteWriter(partitions.size());
            partitions.forEach(writer::writeUnsigned);
            return Bytes.wrap(writer.toByteArray());
        }

        public List<Integer> listPartitions() {
            List<Integer> decoded = new ArrayList<>();
            for (ByteReader reader = new ByteReader(partitions.getArray()); reader.hasRemaining(); ) {
                decoded.add((int) reader.readUnsigned());
            }
            return decoded;
        }

        /** Returns the earliest timestamp at which the worker may read. */
        public long getMinTimestamp() {
            return timestamp - maxLagMicros;
        }
    }

    /**
     * The response of one call, with one result for each look-up.
     *
     * @param frontier the timestamp that the worker has applied
     */
    public record LookUpResults(long frontier, List<LookUpResult> results) {}

    /** The rows of one look-up. Those of an accumulation are additive rows. */
    public record LookUpResult(List<Row> rows, int scannedRowCount) {
        public static final LookUpResult DECLINED = new LookUpResult(List.of(), -1);

        public boolean isDeclined() {
            return scannedRowCount < 0;
        }
    }
}
