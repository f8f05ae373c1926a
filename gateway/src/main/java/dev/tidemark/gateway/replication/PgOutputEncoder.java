package dev.tidemark.gateway.replication;

import com.google.common.collect.Lists;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.PublishedTable.PublishedColumn;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.gateway.feed.FeedChange;
import dev.tidemark.gateway.feed.FeedTransaction;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.OutputExpansion;
import dev.tidemark.sql.value.TypeNames;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the CopyData messages of a stream, in version 1 of the {@code pgoutput} format. Not thread-safe. */
final class PgOutputEncoder {
    /** The protocol counts microseconds from 2000-01-01. */
    private static final long EPOCH_MICROS = 946_684_800_000_000L;
    /** The transaction ids below it are reserved. */
    private static final long FIRST_TRANSACTION_ID = 3;

    private static final long TRANSACTION_ID_COUNT = (1L << Integer.SIZE) - FIRST_TRANSACTION_ID;

    /** Equal values of these types are identical, so the old key of most updates need not be decoded. */
    private static final Set<TypeKind> EXACT_KINDS =
            EnumSet.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.UUID);

    private final PgOutputOptions options;
    private final ZoneId zone;
    private final ByteWriter buffer = new ByteWriter(0);
    private final Map<Integer, TableState> statesByTableId = new HashMap<>();

    private int messageStart;
    private long sendMicros = SessionActivity.getNowMicros();

    /** One version of a table, and whether the client has its Relation message. */
    private static final class TableState {
        private final PublishedTable table;
        private final Set<Operation> operations = EnumSet.noneOf(Operation.class);
        private final List<PublishedColumn> key;
        /** The columns of the key whose equal values can be written differently, like 1.5 and 1.50. */
        private final List<PublishedColumn> inexactKey;

        private final OutputExpansion expansion;
        private final long missingValueBytes;
        private boolean isDescribed;

        TableState(PublishedTable table, Set<String> publicationNames) {
            this.table = table;
            expansion = new OutputExpansion(Lists.transform(table.columns(), PublishedColumn::type));
            missingValueBytes = table.columns().stream()
                    .filter(column -> column.missingValue() != null)
                    .mapToLong(column -> Row.estimateValueBytes(column.missingValue()))
                    .sum();
            key = table.columns().stream().filter(PublishedColumn::isKey).toList();
            inexactKey = key.stream()
                    .filter(column -> !EXACT_KINDS.contains(column.type().kind()))
                    .toList();
            publicationNames.forEach(
                    name -> operations.addAll(table.operationsByPublication().getOrDefault(name, Set.of())));
        }
    }

    PgOutputEncoder(PgOutputOptions options, ZoneId zone) {
        this.options = options;
        this.zone = zone;
    }

    int getByteCount() {
        return buffer.getLength();
    }

    /** Removes and returns the messages so far. */
    byte[] takeMessages() {
        byte[] messages = buffer.toByteArray();
        buffer.resetAndShrink();
        sendMicros = SessionActivity.getNowMicros();
        return messages;
    }

    /** Returns the message for {@code change}, or null if it is not published. An update is split only for a stream of all operations. */
    @Nullable
    Operation selectOperation(FeedChange change) {
        Set<Operation> operations = getState(change.table()).operations;
        if (!change.recipients().includesStream(Publication.omitsOperations(operations))) {
            return null;
        }
        UpdateOrder.Part part = change.part();
        if (part == UpdateOrder.Part.WHOLE || !Publication.omitsOperations(operations)) {
            Operation operation =
                    Operation.classifyChange(part.selectOldRow(change.oldRow()), part.selectNewRow(change.newRow()));
            return operations.contains(operation) ? operation : null;
        }
        return part == UpdateOrder.Part.INSERTION && operations.contains(Operation.UPDATE) ? Operation.UPDATE : null;
    }

    /** Returns about how many bytes the message of {@code change} has at most. */
    long estimateMessageBytes(FeedChange change) {
        TableState state = getState(change.table());
        return estimateTupleBytes(state, change.oldRow()) + estimateTupleBytes(state, change.newRow());
    }

    private static long estimateTupleBytes(TableState state, @Nullable Row row) {
        if (row == null) {
            return 0;
        }
        long byteCount = row.getEncoded().length + state.missingValueBytes;
        if (!state.expansion.hasExpandingColumns()) {
            return byteCount;
        }
        List<PublishedColumn> columns = state.table.columns();
        @Nullable Object[] values = new Object[columns.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = columns.get(index).getValue(row);
        }
        return byteCount + state.expansion.estimateTotalBytes(Row.of(values));
    }

    void writeKeepalive(long position, boolean requestsReply) {
        beginCopyData('k');
        buffer.writeFixedLong(position);
        buffer.writeFixedLong(SessionActivity.getNowMicros() - EPOCH_MICROS);
        buffer.writeByte(requestsReply ? 1 : 0);
        endMessage();
    }

    void writeBegin(FeedTransaction transaction) {
        beginMessage(transaction.beginPosition(), 'B');
        buffer.writeFixedLong(transaction.getCommitPosition());
        buffer.writeFixedLong(transaction.timestamp() - EPOCH_MICROS);
        buffer.writeFixedInt((int) (FIRST_TRANSACTION_ID + transaction.timestamp() % TRANSACTION_ID_COUNT));
        endMessage();
    }

    void writeCommit(FeedTransaction transaction) {
        beginMessage(transaction.getEndPosition(), 'C');
        buffer.writeByte(0);
        buffer.writeFixedLong(transaction.getCommitPosition());
        buffer.writeFixedLong(transaction.getEndPosition());
        buffer.writeFixedLong(transaction.timestamp() - EPOCH_MICROS);
        endMessage();
    }

    void writeChange(long position, Operation operation, FeedChange change) {
        PublishedTable table = change.table();
        TableState state = getState(table);
        if (!state.isDescribed) {
            writeRelation(table);
            state.isDescribed = true;
        }
        Row oldRow = operation == Operation.INSERT ? null : change.oldRow();
        Row newRow = operation == Operation.DELETE ? null : change.newRow();
        beginMessage(position, oldRow == null ? 'I' : newRow == null ? 'D' : 'U');
        buffer.writeFixedInt(table.id());
        if (oldRow != null
                && (newRow == null
                        || table.hasFullIdentity()
                        || PublishedTable.changesColumns(
                                change.recipients() == FeedChange.Recipients.SOME_OPERATIONS
                                        ? state.key
                                        : state.inexactKey,
                                oldRow,
                                newRow))) {
            writeTuple(table.hasFullIdentity() ? 'O' : 'K', table, oldRow);
        }
        if (newRow != null) {
            writeTuple('N', table, newRow);
        }
        endMessage();
    }

    /** The tables are compared by identity first, because this runs for every change. */
    @SuppressWarnings("ReferenceEquality")
    private TableState getState(PublishedTable table) {
        TableState state = statesByTableId.get(table.id());
        if (state == null || state.table != table) {
            boolean isDescribed = state != null && state.isDescribed && state.table.equals(table);
            state = new TableState(table, options.publicationNames());
            state.isDescribed = isDescribed;
            statesByTableId.put(table.id(), state);
        }
        return state;
    }

    /** As in PostgreSQL, it has no position, because each stream sends it again. */
    private void writeRelation(PublishedTable table) {
        table.columns().stream()
                .filter(column -> column.type().userType() != null)
                .forEach(this::writeType);
        beginMessage(0, 'R');
        buffer.writeFixedInt(table.id());
        writeName(QualifiedName.PUBLIC_SCHEMA);
        writeName(table.name());
        buffer.writeByte(table.hasFullIdentity() ? 'f' : 'd');
        writeShort(table.columns().size());
        for (PublishedColumn column : table.columns()) {
            buffer.writeByte(column.isKey() ? 1 : 0);
            writeName(column.name());
            buffer.writeFixedInt(column.type().getOid());
            buffer.writeFixedInt(TypeNames.getTypeModifier(column.type()));
        }
        endMessage();
    }

    private void writeType(PublishedColumn column) {
        SqlType type = column.type();
        beginMessage(0, 'Y');
        buffer.writeFixedInt(type.getOid());
        writeName(QualifiedName.PUBLIC_SCHEMA);
        writeName((type.isArray() ? "_" : "") + Objects.requireNonNullElse(column.typeName(), type.getCatalogName()));
        endMessage();
    }

    private void writeTuple(char kind, PublishedTable table, Row row) {
        buffer.writeByte(kind);
        writeShort(table.columns().size());
        for (PublishedColumn column : table.columns()) {
            Object value = kind == 'K' && !column.isKey() ? null : column.getValue(row);
            if (value == null) {
                buffer.writeByte('n');
            } else {
                byte[] encoded = options.isBinary()
                        ? ValueFormats.formatBinary(value, column.type())
                        : ValueFormats.formatText(value, column.type(), zone).getBytes(StandardCharsets.UTF_8);
                buffer.writeByte(options.isBinary() ? 'b' : 't');
                buffer.writeFixedInt(encoded.length);
                buffer.writeRaw(encoded, 0, encoded.length);
            }
        }
    }

    private void writeName(String name) {
        byte[] encoded = name.getBytes(StandardCharsets.UTF_8);
        buffer.writeRaw(encoded, 0, encoded.length);
        buffer.writeByte(0);
    }

    private void writeShort(int value) {
        buffer.writeByte(value >> Byte.SIZE);
        buffer.writeByte(value);
    }

    /** Starts an XLogData message, which holds one message of the plugin. */
    private void beginMessage(long position, char type) {
        beginCopyData('w');
        buffer.writeFixedLong(position);
        buffer.writeFixedLong(position);
        buffer.writeFixedLong(sendMicros - EPOCH_MICROS);
        buffer.writeByte(type);
    }

    private void beginCopyData(char type) {
        buffer.writeByte('d');
        messageStart = buffer.getLength();
        buffer.writeFixedInt(0);
        buffer.writeByte(type);
    }

    private void endMessage() {
        ByteBuffer.wrap(buffer.getArray()).putInt(messageStart, buffer.getLength() - messageStart);
    }
}
