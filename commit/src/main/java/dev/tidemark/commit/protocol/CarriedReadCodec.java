package dev.tidemark.commit.protocol;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the carried reads of a request without what its changes already hold. A row that a statement changes is the position of
 * that change, counted from 1. The keys that the statements insert into a table, which its probe repeats, are one flag.
 */
final class CarriedReadCodec {
    private static final Codec<ReadSpec> SPEC_CODEC = Codec.of(ReadSpec.class);
    private static final Codec<Update> UPDATE_CODEC = Codec.of(Update.class);
    private static final int NO_CHANGE = 0;

    private CarriedReadCodec() {}

    private record Change(int tableId, boolean isAdditive, EncodedChange change) {}

    /** The keys that {@code statementCount} statements insert into one table. */
    private static final class Insertions {
        final List<Bytes> keys = new ArrayList<>();
        int statementCount;
    }

    /** {@code changes} are those of all effects of the request, in order. */
    static Bytes encodeReads(List<CarriedRead> reads, List<TableChanges> changes) {
        ByteWriter writer = new ByteWriter(64);
        Supplier<Object2IntOpenHashMap<Row>> positions = Suppliers.memoize(() -> indexOldRows(changes));
        Map<Integer, Insertions> insertionsByTable = collectInsertions(changes);
        for (CarriedRead read : reads) {
            writeSpec(writer, read.spec(), insertionsByTable.get(read.spec().tableId()));
            writer.writeUnsigned(read.rows().size());
            for (Update update : read.rows()) {
                int position = update.diff() == 1 ? positions.get().getInt(update.row()) : NO_CHANGE;
                writer.writeUnsigned(position);
                if (position == NO_CHANGE) {
                    UPDATE_CODEC.write(writer, update);
                }
            }
        }
        return Bytes.wrap(writer.toByteArray());
    }

    static List<CarriedRead> decodeReads(Bytes encoded, List<CommitRequest.StatementRequest> statements) {
        Supplier<List<Change>> changes = Suppliers.memoize(() -> listChanges(statements));
        List<CarriedRead> reads = new ArrayList<>(2);
        ByteReader reader = new ByteReader(encoded.getArray());
        while (reader.hasRemaining()) {
            boolean hasInsertedKeys = reader.readByte() != 0;
            ReadSpec spec = SPEC_CODEC.read(reader);
            int rowCount = reader.readCount();
            List<Update> rows = new ArrayList<>(rowCount);
            while (rows.size() < rowCount) {
                int position = (int) reader.readUnsigned();
                rows.add(
                        position == NO_CHANGE
                                ? UPDATE_CODEC.read(reader)
                                : new Update(
                                        Objects.requireNonNull(changes.get()
                                                .get(position - 1)
                                                .change()
                                                .readOldRow()),
                                        1));
            }
            reads.add(new CarriedRead(hasInsertedKeys ? addInsertedKeys(spec, changes.get()) : spec, rows));
        }
        return reads;
    }

    private static void writeSpec(ByteWriter writer, ReadSpec spec, @Nullable Insertions insertions) {
        if (insertions == null
                || !(spec.condition() instanceof KeyCondition.Equal equal)
                || !equal.keys().containsAll(insertions.keys)) {
            writer.writeByte(0);
            SPEC_CODEC.write(writer, spec);
            return;
        }
        // The keys of one statement are distinct.
        Set<Bytes> otherKeys = insertions.statementCount == 1
                        && insertions.keys.size() == equal.keys().size()
                ? Set.of()
                : Sets.difference(equal.keys(), new HashSet<>(insertions.keys));
        writer.writeByte(1);
        SPEC_CODEC.write(writer, spec.withCondition(new KeyCondition.Equal(equal.columns(), otherKeys)));
    }

    private static Map<Integer, Insertions> collectInsertions(List<TableChanges> changes) {
        Map<Integer, Insertions> insertionsByTable = new HashMap<>(0);
        for (TableChanges table : changes) {
            Insertions insertions = null;
            for (RowChange change : table.changes()) {
                if (change.oldRow() == null && !table.additive()) {
                    if (insertions == null) {
                        insertions = insertionsByTable.computeIfAbsent(table.tableId(), _ -> new Insertions());
                        insertions.statementCount++;
                    }
                    insertions.keys.add(change.key());
                }
            }
        }
        return insertionsByTable;
    }

    private static ReadSpec addInsertedKeys(ReadSpec spec, List<Change> changes) {
        KeyCondition.Equal equal = (KeyCondition.Equal) spec.condition();
        Set<Bytes> keys = new LinkedHashSet<>(equal.keys());
        for (Change change : changes) {
            if (change.tableId() == spec.tableId()
                    && !change.isAdditive()
                    && change.change().getOldRowLength() == 0) {
                keys.add(change.change().readKey());
            }
        }
        return spec.withCondition(new KeyCondition.Equal(equal.columns(), keys));
    }

    private static Object2IntOpenHashMap<Row> indexOldRows(List<TableChanges> changes) {
        Object2IntOpenHashMap<Row> positions = new Object2IntOpenHashMap<>(2);
        int position = 0;
        for (TableChanges table : changes) {
            for (RowChange change : table.changes()) {
                position++;
                if (change.oldRow() != null) {
                    positions.put(change.oldRow(), position);
                }
            }
        }
        return positions;
    }

    private static List<Change> listChanges(List<CommitRequest.StatementRequest> statements) {
        List<Change> changes = new ArrayList<>();
        for (CommitRequest.StatementRequest statement : statements) {
            if (statement.effect() instanceof EncodedEffect effect) {
                for (ChangeCursor cursor = new ChangeCursor(effect.changes()); cursor.advance(); ) {
                    changes.add(new Change(cursor.getTableId(), cursor.isAdditive(), cursor.getChange()));
                }
            }
        }
        return changes;
    }
}
