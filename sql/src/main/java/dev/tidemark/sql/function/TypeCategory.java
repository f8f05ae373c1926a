package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import java.util.UUID;

/** PostgreSQL's groups of types. Resolution converts only within a group, and favors the group's preferred types. */
public enum TypeCategory {
    ARRAY('A'),
    BOOLEAN('B'),
    DATE_TIME('D'),
    ENUM('E'),
    NUMBER('N'),
    PSEUDO('P'),
    STRING('S'),
    TIME_SPAN('T'),
    USER('U'),
    UNKNOWN('X'),
    INTERNAL('Z');

    private final char code;

    TypeCategory(char code) {
        this.code = code;
    }

    /** Returns {@code pg_type.typcategory}. */
    public char getCode() {
        return code;
    }

    public static TypeCategory getCategory(SqlType type) {
        if (type.isArray()) {
            return ARRAY;
        }
        return switch (type.kind()) {
            case BOOLEAN -> BOOLEAN;
            case INT2, INT4, INT8, OID, FLOAT4, FLOAT8, NUMERIC, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> NUMBER;
            case TEXT, VARCHAR, BPCHAR, NAME -> STRING;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATE_TIME;
            case INTERVAL -> TIME_SPAN;
            case UUID, BYTEA, JSON, JSONB, PG_LSN, XID8 -> USER;
            case RECORD, VOID -> PSEUDO;
            case INT2VECTOR -> ARRAY;
            case CHAR -> INTERNAL;
            case ENUM -> ENUM;
            case UNKNOWN -> UNKNOWN;
        };
    }

    public static boolean isPreferred(SqlType type) {
        return !type.isArray()
                && switch (type.kind()) {
                    case BOOLEAN, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL -> true;
                    default -> false;
                };
    }
}
