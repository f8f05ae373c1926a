package dev.tidemark.transport;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.codec.Codec;
import java.util.function.Consumer;

/**
 * The wire format of calls. A frame is a 4-byte length and a body that starts with a call id. A request continues with
 * the endpoint id, the tag of the caller's log and the message; a response with a status byte and the message or the error.
 */
final class Frames {
    static final int MAX_FRAME_BYTES = 256 << 20;
    static final String NO_HANDLER_REASON = "the node does not serve this endpoint";

    private static final int SUCCEEDED = 0;
    private static final int SQL_ERROR = 1;
    private static final int FAILED = 2;
    private static final int NOT_DELIVERED = 3;
    private static final Codec<SqlError> ERROR_CODEC = Codec.of(SqlError.class);

    private Frames() {}

    /** Decodes a request after its call id, runs its handler and passes the eventual response to {@code sink}. */
    static void serveRequest(ByteReader reader, HandlerRegistry registry, Consumer<Consumer<ByteWriter>> sink) {
        HandlerRegistry.Handler<?, ?> handler = registry.findHandler(reader.readFixedInt());
        int callerLogTag = reader.readFixedInt();
        if (handler == null) {
            sink.accept(writer -> writeReason(writer, NOT_DELIVERED, NO_HANDLER_REASON));
        } else if (registry.isOtherLog(callerLogTag) && !handler.endpoint().crossesLogs()) {
            sink.accept(writer -> writeReason(writer, NOT_DELIVERED, "the node belongs to another log"));
        } else {
            invokeHandler(reader, handler, sink);
        }
    }

    /** Completes {@code call} from a response after its call id. */
    static void completeCall(ByteReader reader, Call<?, ?> call) {
        try {
            int status = reader.readByte();
            switch (status) {
                case SUCCEEDED -> call.readResponse(reader);
                case SQL_ERROR -> call.fail(ERROR_CODEC.read(reader).toException());
                default -> call.fail(reader.readString(), status != NOT_DELIVERED);
            }
        } catch (RuntimeException | StackOverflowError failure) {
            call.fail("cannot decode the response: " + failure, true);
        }
    }

    static void writeFailure(ByteWriter writer, Throwable failure) {
        if (failure instanceof SqlException sqlException) {
            writer.writeByte(SQL_ERROR);
            ERROR_CODEC.write(writer, sqlException.getError());
        } else {
            writeReason(writer, FAILED, String.valueOf(failure.getMessage()));
        }
    }

    private static <Q, R> void invokeHandler(
            ByteReader reader, HandlerRegistry.Handler<Q, R> handler, Consumer<Consumer<ByteWriter>> sink) {
        Q request;
        try {
            request = handler.endpoint().requestCodec().read(reader);
        } catch (RuntimeException | StackOverflowError failure) {
            sink.accept(writer -> writeReason(writer, NOT_DELIVERED, "cannot decode the request: " + failure));
            return;
        }
        handler.invoke(request).whenComplete((response, failure) -> {
            if (failure != null) {
                sink.accept(writer -> writeFailure(writer, handler.translateFailure(failure)));
                return;
            }
            Consumer<ByteWriter> encoder = writer -> {
                writer.writeByte(SUCCEEDED);
                handler.endpoint().responseCodec().write(writer, response);
            };
            sink.accept(handler.budget() == null ? encoder : handler.budget().trackResponse(response, encoder));
        });
    }

    private static void writeReason(ByteWriter writer, int status, String reason) {
        writer.writeByte(status);
        writer.writeString(reason);
    }
}
