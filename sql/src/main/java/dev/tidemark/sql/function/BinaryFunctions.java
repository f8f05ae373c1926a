package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ByteStrings;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The functions on {@code bytea} and {@code uuid}. */
final class BinaryFunctions {
    /** The bytes of a full line, which ends with a line break even if it is the last. */
    private static final int BASE64_LINE_BYTES = 57;

    private static final BaseEncoding BASE64 = BaseEncoding.base64().withSeparator("\n", 76);

    private BinaryFunctions() {}

    @SuppressWarnings("deprecation") // MD5 is weak, but SQL defines the function.
    static void defineAll(FunctionRegistry registry) {
        registry.define("||(bytea,bytea):bytea", (Bytes left, Bytes right) -> {
            Texts.checkLength((long) left.getLength() + right.getLength());
            return Bytes.wrap(com.google.common.primitives.Bytes.concat(left.getArray(), right.getArray()));
        });
        registry.define("length octet_length(bytea):int4", (Bytes bytes) -> (long) bytes.getLength());
        registry.defineWithOptional(
                "substr substring(bytea,int4%s):bytea",
                List.of("int4"), arguments -> {
                    byte[] bytes = arguments.<Bytes>getValue(0).getArray();
                    int start = Math.clamp(arguments.getLong(1) - 1, 0, bytes.length);
                    return Bytes.wrap(Arrays.copyOfRange(
                            bytes, start, Math.clamp(StringFunctions.getSubstringEnd(arguments), start, bytes.length)));
                });
        registry.define("get_byte(bytea,int4):int4", (Bytes bytes, Long index) -> {
            if (index < 0 || index >= bytes.getLength()) {
                throw new SqlException(
                        SqlState.ARRAY_SUBSCRIPT_ERROR,
                        "index " + index + " out of valid range, 0.." + (bytes.getLength() - 1));
            }
            return Byte.toUnsignedLong(bytes.getArray()[index.intValue()]);
        });
        registry.define(
                "md5(text):text",
                (String text) ->
                        Hashing.md5().hashString(text, StandardCharsets.UTF_8).toString());
        registry.define(
                "md5(bytea):text",
                (Bytes bytes) -> Hashing.md5().hashBytes(bytes.getArray()).toString());
        registry.define(
                "sha256(bytea):bytea",
                (Bytes bytes) ->
                        Bytes.wrap(Hashing.sha256().hashBytes(bytes.getArray()).asBytes()));
        registry.define(
                "sha512(bytea):bytea",
                (Bytes bytes) ->
                        Bytes.wrap(Hashing.sha512().hashBytes(bytes.getArray()).asBytes()));
        registry.define("encode(bytea,text):text", BinaryFunctions::encodeBytes);
        registry.define("decode(text,text):bytea", BinaryFunctions::decodeBytes);
        registry.define("convert_to(text,name):bytea", (String text, String encoding) -> {
            checkUtf8(encoding);
            return Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
        });
        registry.define("convert_from(bytea,name):text", (Bytes bytes, String encoding) -> {
            checkUtf8(encoding);
            return ValueFormats.decodeUtf8(bytes.getArray(), 0, bytes.getLength());
        });
        registry.define(
                "gen_random_uuid uuidv4($entropy):uuid",
                (Bytes entropy) ->
                        createUuid(4, ByteBuffer.wrap(entropy.getArray()).getLong(), entropy));
        registry.define(
                "uuidv7($now,$entropy):uuid",
                (Long micros, Bytes entropy) ->
                        createUuid(7, micros / 1000 << 16 | micros % 1000 * 4096 / 1000, entropy));
    }

    /** Sets the version and variant bits of RFC 9562. */
    private static UUID createUuid(long version, long highBits, Bytes entropy) {
        long lowBits = ByteBuffer.wrap(entropy.getArray()).getLong(Long.BYTES);
        return new UUID((highBits & ~0xF000L) | version << 12, lowBits >>> 2 | Long.MIN_VALUE);
    }

    private static void checkUtf8(String encoding) {
        if (!ValueFormats.isUtf8Name(encoding)) {
            throw SqlException.createUnsupported("encoding " + ValueErrors.quoteInput(encoding));
        }
    }

    private static String encodeBytes(Bytes bytes, String format) {
        Texts.checkLength(2L * bytes.getLength());
        return switch (Ascii.toLowerCase(format)) {
            case "hex" -> bytes.toString();
            case "base64" ->
                BASE64.encode(bytes.getArray())
                        + (bytes.getLength() > 0 && bytes.getLength() % BASE64_LINE_BYTES == 0 ? "\n" : "");
            case "escape" -> ByteStrings.formatEscaped(bytes);
            default -> throw createUnknownFormat(format);
        };
    }

    private static Bytes decodeBytes(String text, String format) {
        return switch (Ascii.toLowerCase(format)) {
            case "hex" -> ByteStrings.parseHex(text);
            case "base64" -> {
                String digits = CharMatcher.whitespace().removeFrom(text);
                if (digits.length() % 4 != 0 || !BASE64.canDecode(digits)) {
                    throw ValueErrors.createInvalidArgument("invalid base64 sequence");
                }
                yield Bytes.wrap(BASE64.decode(digits));
            }
            case "escape" -> ByteStrings.parseEscaped(text);
            default -> throw createUnknownFormat(format);
        };
    }

    private static SqlException createUnknownFormat(String format) {
        return ValueErrors.createInvalidArgument("unrecognized encoding: " + ValueErrors.quoteInput(format));
    }
}
