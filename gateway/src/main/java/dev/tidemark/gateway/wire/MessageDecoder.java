package dev.tidemark.gateway.wire;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.wire.FrontendMessage.Signal;
import dev.tidemark.gateway.wire.FrontendMessage.Target;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes message bodies, which must be on the heap. */
final class MessageDecoder {
    private static final String MESSAGE_TYPES = "QPBDECSHXdcfpF";
    private static final int CANCEL_REQUEST_CODE = 80877102;
    private static final int TLS_REQUEST_CODE = 80877103;
    private static final int GSS_REQUEST_CODE = 80877104;
    private static final int MAJOR_VERSION = 3;

    private MessageDecoder() {}

    static boolean isMessageType(byte type) {
        return MESSAGE_TYPES.indexOf(type) >= 0;
    }

    static FrontendMessage createInvalid(byte type, SqlError error, ByteBuffer body) {
        String legibleText = type == 'Q' || type == 'P'
                ? StandardCharsets.US_ASCII.decode(body).toString().replace('\0', ';')
                : "";
        return new FrontendMessage.Invalid(error, type == 'Q' || type == 'F' || type == 'S', legibleText);
    }

    static FrontendMessage decodeMessage(byte type, ByteBuffer body) {
        int start = body.position();
        try {
            FrontendMessage message = decodeBody(type, body);
            if (body.hasRemaining()) {
                throw createViolation("invalid message format: unexpected bytes at the end");
            }
            return message;
        } catch (SqlException e) {
            return createInvalid(type, e.getError(), body.position(start));
        } catch (BufferUnderflowException _) {
            return createInvalid(type, createTruncation().getError(), body.position(start));
        }
    }

    private static FrontendMessage decodeBody(byte type, ByteBuffer body) {
        return switch (type) {
            case 'Q' -> new FrontendMessage.Query(readString(body));
            case 'P' -> new FrontendMessage.Parse(readString(body), readString(body), readOids(body));
            case 'B' ->
                new FrontendMessage.Bind(
                        readString(body), readString(body), readFormats(body), readParameters(body), readFormats(body));
            case 'D' -> new FrontendMessage.Describe(readTarget(body), readString(body));
            case 'E' -> new FrontendMessage.Execute(readString(body), body.getInt());
            case 'C' -> new FrontendMessage.Close(readTarget(body), readString(body));
            case 'S' -> Signal.SYNC;
            case 'H' -> Signal.FLUSH;
            case 'X' -> Signal.TERMINATE;
            case 'c' -> Signal.COPY_DONE;
            case 'd' -> new FrontendMessage.CopyData(readBytes(body, body.remaining()));
            case 'f' -> new FrontendMessage.CopyFail(readString(body));
            case 'p' -> new FrontendMessage.AuthenticationResponse(readBytes(body, body.remaining()));
            default -> throw SqlException.createUnsupported("the FunctionCall message");
        };
    }

    static StartupPacket decodeStartupPacket(ByteBuffer body) {
        try {
            int code = body.getInt();
            return switch (code) {
                case CANCEL_REQUEST_CODE -> new StartupPacket.CancelRequest(body.getInt(), body.getInt());
                case TLS_REQUEST_CODE -> StartupPacket.EncryptionRequest.TLS;
                case GSS_REQUEST_CODE -> StartupPacket.EncryptionRequest.GSS;
                default -> decodeStartup(code >>> Short.SIZE, code & 0xffff, body);
            };
        } catch (BufferUnderflowException _) {
            throw createTruncation();
        }
    }

    private static StartupPacket decodeStartup(int majorVersion, int minorVersion, ByteBuffer body) {
        if (majorVersion != MAJOR_VERSION) {
            throw SqlException.createUnsupported("frontend protocol " + majorVersion + "." + minorVersion);
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = readString(body); !name.isEmpty(); name = readString(body)) {
            parameters.put(name, readString(body));
        }
        return new StartupPacket.Startup(minorVersion, parameters);
    }

    private static String readString(ByteBuffer body) {
        int start = body.position();
        int limit = body.limit();
        int end = start;
        boolean isAscii = true;
        for (byte next; end < limit && (next = body.get(end)) != 0; end++) {
            isAscii &= next > 0;
        }
        if (end == limit) {
            throw createViolation("invalid message format: unterminated string");
        }
        try {
            if (end == start) {
                return "";
            }
            return isAscii
                    ? new String(body.array(), body.arrayOffset() + start, end - start, StandardCharsets.ISO_8859_1)
                    : StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(body.limit(end))
                            .toString();
        } catch (CharacterCodingException _) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        } finally {
            body.limit(limit).position(end + 1);
        }
    }

    private static int[] readOids(ByteBuffer body) {
        int[] oids = new int[readCount(body)];
        for (int index = 0; index < oids.length; index++) {
            oids[index] = body.getInt();
        }
        return oids;
    }

    private static Formats readFormats(ByteBuffer body) {
        int count = readCount(body);
        if (count == 0) {
            return Formats.TEXT;
        }
        boolean[] binary = new boolean[count];
        for (int index = 0; index < count; index++) {
            short code = body.getShort();
            if (code != 0 && code != 1) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
            binary[index] = code == 1;
        }
        return new Formats(binary);
    }

    private static byte[] @Nullable [] readParameters(ByteBuffer body) {
        byte[] @Nullable [] parameters = new byte[readCount(body)][];
        for (int index = 0; index < parameters.length; index++) {
            int length = body.getInt();
            parameters[index] = length == -1 ? null : readBytes(body, length);
        }
        return parameters;
    }

    private static int readCount(ByteBuffer body) {
        return Short.toUnsignedInt(body.getShort());
    }

    private static byte[] readBytes(ByteBuffer body, int length) {
        if (length < 0 || length > body.remaining()) {
            throw createTruncation();
        }
        byte[] bytes = new byte[length];
        body.get(bytes);
        return bytes;
    }

    private static Target readTarget(ByteBuffer body) {
        byte code = body.get();
        return switch (code) {
            case 'S' -> Target.STATEMENT;
            case 'P' -> Target.PORTAL;
            default -> throw createViolation("invalid Describe or Close message subtype " + code);
        };
    }

    private static SqlException createTruncation() {
        return createViolation("insufficient data left in message");
    }

    private static SqlException createViolation(String message) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
