package dev.tidemark.gateway.wire;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.TypeNames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes backend messages into an {@link OutputBuffer}. For the session's thread only. */
public final class MessageWriter {
    private static final int VARIABLE_LENGTH = -1;

    /** The error for a prepared statement whose columns DDL has changed. Drivers prepare the statement again. */
    public static final SqlError RESULT_TYPE_CHANGED =
            SqlError.of(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");

    /** pgJDBC and asyncpg recognize {@link #RESULT_TYPE_CHANGED} by the routine that reports it in PostgreSQL. */
    private static final String RESULT_TYPE_CHANGED_ROUTINE = "RevalidateCachedQuery";

    private final OutputBuffer output;

    /** The messages that have no body. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I'),
        COPY_DONE('c');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    /** The severity of an ErrorResponse or NoticeResponse. */
    public enum Severity {
        NOTICE,
        WARNING,
        ERROR,
        FATAL
    }

    /** The authentication messages. */
    public enum Authentication {
        OK(0),
        SASL(10),
        SASL_CONTINUE(11),
        SASL_FINAL(12);

        private final int code;

        Authentication(int code) {
            this.code = code;
        }
    }

    public MessageWriter(OutputBuffer output) {
        this.output = output;
    }

    public OutputBuffer getOutput() {
        return output;
    }

    /** Returns the encoding of what {@code messages} writes, and leaves the output unchanged. Any thread may call it. */
    public byte[] encodeMessages(Consumer<MessageWriter> messages) {
        OutputBuffer scratch = output.createScratch();
        messages.accept(new MessageWriter(scratch));
        return scratch.takeDeferred();
    }

    public void writeSignal(Signal signal) {
        output.endMessage(output.beginMessage(signal.type));
    }

    public void writeAuthentication(Authentication kind, String data) {
        ByteBuf body = output.beginMessage('R').writeInt(kind.code);
        ByteBufUtil.writeUtf8(body, data);
        output.endMessage(body);
    }

    /** Tells a client that asked for a newer minor version, or for protocol extensions, that only 3.0 is available. */
    public void writeNegotiateProtocolVersion(List<String> unknownOptions) {
        ByteBuf body = output.beginMessage('v').writeInt(3 << Short.SIZE).writeInt(unknownOptions.size());
        unknownOptions.forEach(option -> writeString(body, option));
        output.endMessage(body);
    }

    public void writeBackendKeyData(int processId, int secretKey) {
        output.endMessage(output.beginMessage('K').writeInt(processId).writeInt(secretKey));
    }

    public void writeParameterStatus(String name, String value) {
        output.endMessage(writeString(writeString(output.beginMessage('S'), name), value));
    }

    public void writeReadyForQuery(char transactionStatus) {
        output.endMessage(output.beginMessage('Z').writeByte(transactionStatus));
    }

    public void writeCommandComplete(String tag) {
        output.endMessage(writeString(output.beginMessage('C'), tag));
    }

    public void writeParameterDescription(int[] oids) {
        ByteBuf body = output.beginMessage('t').writeShort(oids.length);
        for (int oid : oids) {
            body.writeInt(oid);
        }
        output.endMessage(body);
    }

    /** Writes RowDescription, or NoData if {@code columns} is null. */
    public void writeRowDescription(@Nullable List<ResultColumn> columns, Formats formats) {
        if (columns == null) {
            writeSignal(Signal.NO_DATA);
            return;
        }
        ByteBuf body = output.beginMessage('T').writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            ResultColumn column = columns.get(index);
            SqlType type = column.type();
            writeString(body, column.name())
                    .writeInt(column.origin().relationId())
                    .writeShort(column.origin().attributeNumber())
                    .writeInt(type.getOid())
                    .writeShort(type.isArray() ? VARIABLE_LENGTH : type.kind().getSizeBytes())
                    .writeInt(TypeNames.getTypeModifier(type))
                    .writeShort(formats.isBinary(index) ? 1 : 0);
        }
        output.endMessage(body);
    }

    /** Writes a DataRow whose values {@code encoder} supplies by column index; null is SQL NULL. */
    public void writeDataRow(int columnCount, IntFunction<byte @Nullable []> encoder) {
        ByteBuf body = output.beginMessage('D').writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            byte[] value = encoder.apply(index);
            if (value == null) {
                body.writeInt(-1);
            } else {
                body.writeInt(value.length).writeBytes(value);
            }
        }
        output.endMessage(body);
    }

    public void writeCopyInResponse(int columnCount, boolean binary) {
        writeCopyResponse('G', columnCount, binary);
    }

    public void writeCopyOutResponse(int columnCount, boolean binary) {
        writeCopyResponse('H', columnCount, binary);
    }

    public void writeCopyBothResponse() {
        writeCopyResponse('W', 0, false);
    }

    public void writeCopyData(byte[] data) {
        output.endMessage(output.beginMessage('d').writeBytes(data));
    }

    /** Writes an ErrorResponse or a NoticeResponse, according to {@code severity}. */
    public void writeDiagnostic(Severity severity, SqlError error) {
        ByteBuf body = output.beginMessage(severity.compareTo(Severity.ERROR) < 0 ? 'N' : 'E');
        writeField(body, 'S', severity.name());
        writeField(body, 'V', severity.name());
        writeField(body, 'C', error.state().getCode());
        writeField(body, 'M', error.message());
        writeField(body, 'D', error.detail());
        writeField(body, 'H', error.hint());
        writeField(body, 'P', error.position() == 0 ? null : Integer.toString(error.position()));
        writeField(body, 'W', error.context());
        writeField(body, 's', error.tableName() == null ? null : QualifiedName.PUBLIC_SCHEMA);
        writeField(body, 't', error.tableName());
        writeField(body, 'c', error.columnName());
        writeField(body, 'n', error.constraintName());
        writeField(body, 'R', error.equals(RESULT_TYPE_CHANGED) ? RESULT_TYPE_CHANGED_ROUTINE : null);
        output.endMessage(body.writeByte(0));
    }

    private void writeCopyResponse(char type, int columnCount, boolean binary) {
        int format = binary ? 1 : 0;
        ByteBuf body = output.beginMessage(type).writeByte(format).writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            body.writeShort(format);
        }
        output.endMessage(body);
    }

    private static void writeField(ByteBuf body, char code, @Nullable String value) {
        if (value != null) {
            // A message can quote user input, and a zero byte in it would start another field.
            writeString(body.writeByte(code), value.replace("\0", "\\0"));
        }
    }

    private static ByteBuf writeString(ByteBuf body, String value) {
        ByteBufUtil.writeUtf8(body, value);
        return body.writeByte(0);
    }
}
