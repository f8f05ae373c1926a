package dev.tidemark.sql.value;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.time.ZoneId;

/** Converts values to and from the formats of the PostgreSQL protocol. */
public final class ValueFormats {
    private ValueFormats() {}

    public static Object parseText(String text, SqlType type, ZoneId zone) {
        throw SqlException.createUnsupported("format");
    }

    public static Object parseText(byte[] bytes, int offset, int length, SqlType type, ZoneId zone) {
        throw SqlException.createUnsupported("format");
    }

    public static String formatText(Object value, SqlType type, ZoneId zone) {
        throw SqlException.createUnsupported("format");
    }

    public static Object parseBinary(byte[] bytes, int offset, int length, SqlType type) {
        throw SqlException.createUnsupported("format");
    }

    public static byte[] formatBinary(Object value, SqlType type) {
        throw SqlException.createUnsupported("format");
    }

    public static String decodeUtf8(byte[] bytes, int offset, int length) {
        throw SqlException.createUnsupported("format");
    }
}
