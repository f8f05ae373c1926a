package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads of a small transaction with their rows. Most requests have no conflict, which the summary alone shows.
 *
 * @param summary the table of each read and, for an equality read, the hashes of its keys
 * @param encoded the reads and their rows, which {@link CommitRequest#decodeCarriedReads} returns
 */
public record CarriedReads(Bytes summary, Bytes encoded) {
    public static final CarriedReads EMPTY = new CarriedReads(Bytes.EMPTY, Bytes.EMPTY);

    private static final int PRIMARY_KEY_READ = 0;
    private static final int COLUMN_READ = 1;
    private static final int OTHER_READ = 2;

    /** A read that only found that some primary keys are present. */
    private static final int PRESENCE_READ = 3;

    /** Tells whether something may have changed. It may answer true for what has not, but never false for what has. */
    public interface ChangeFilter {
        boolean mayHaveChangedTable(int tableId);

        /** Returns whether a row whose primary key has one of {@code hashes} may have changed. It may overwrite them. */
        boolean mayHaveChangedKeys(int tableId, int[] hashes);

        /** The same for a row that was deleted. */
        default boolean mayHaveDeletedKeys(int tableId, int[] hashes) {
            return mayHaveChangedKeys(tableId, hashes);
        }

        /** The same for a row whose {@code columns} have a key with one of {@code hashes} before or after the change. */
        boolean mayHaveChangedColumns(int tableId, List<Integer> columns, int[] hashes);
    }

    /** {@code changes} are those of all effects of the request, in order. */
    public static CarriedReads encode(List<CarriedRead> reads, List<TableChanges> changes, Catalog catalog) {
        ByteWriter summary = new ByteWriter(32);
        for (CarriedRead read : reads) {
            if (!WorkingSet.isHint(read.spec())) {
                writeSummary(summary, read, catalog.getTable(read.spec().tableId()));
            }
        }
        return new CarriedReads(Bytes.wrap(summary.toByteArray()), CarriedReadCodec.encodeReads(reads, changes));
    }

    /** Returns false only if {@code filter} rules out a change to the result of every read. */
    public boolean mayHaveChanged(ChangeFilter filter) {
        ByteReader reader = new ByteReader(summary.getArray());
        while (reader.hasRemaining()) {
            int tableId = reader.readFixedInt();
            int kind = reader.readByte();
            boolean mayHaveChanged = switch (kind) {
                case PRIMARY_KEY_READ -> filter.mayHaveChangedKeys(tableId, readHashes(reader));
                case PRESENCE_READ -> filter.mayHaveDeletedKeys(tableId, readHashes(reader));
                case COLUMN_READ -> filter.mayHaveChangedColumns(tableId, readColumns(reader), readHashes(reader));
                default -> filter.mayHaveChangedTable(tableId);
            };
            if (mayHaveChanged) {
                return true;
            }
        }
        return false;
    }

    private static void writeSummary(ByteWriter summary, CarriedRead read, TableDefinition table) {
        ReadSpec spec = read.spec();
        summary.writeFixedInt(spec.tableId());
        if (!(spec.condition() instanceof KeyCondition.Equal equal)) {
            summary.writeByte(OTHER_READ);
            return;
        }
        if (equal.columns().equals(table.primaryKey())) {
            summary.writeByte(
                    spec.countsKeys() && read.rows().size() == equal.keys().size() ? PRESENCE_READ : PRIMARY_KEY_READ);
        } else {
            summary.writeByte(COLUMN_READ);
            summary.writeUnsigned(equal.columns().size());
            equal.columns().forEach(summary::writeUnsigned);
        }
        summary.writeUnsigned(equal.keys().size());
        equal.keys().forEach(key -> summary.writeFixedInt(key.hashCode()));
    }

    private static int[] readHashes(ByteReader reader) {
        int[] hashes = new int[reader.readCount()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = reader.readFixedInt();
        }
        return hashes;
    }

    private static List<Integer> readColumns(ByteReader reader) {
        List<Integer> columns = new ArrayList<>(2);
        for (int count = reader.readCount(); count > 0; count--) {
            columns.add((int) reader.readUnsigned());
        }
        return columns;
    }
}
