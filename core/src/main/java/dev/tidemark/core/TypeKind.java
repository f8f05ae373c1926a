package dev.tidemark.core;

import java.util.Locale;

/**
 * The SQL types, each with its PostgreSQL OIDs and its Java representation. SQL NULL is {@code null}. Dates and
 * timestamps represent infinity by {@link Long#MAX_VALUE} and {@link Long#MIN_VALUE}. Constants may only be appended.
 */
public enum TypeKind {
    /** {@link Boolean}. */
    BOOLEAN("boolean", 16, 1000),
    /** {@link Long}, as for every integer type. */
    INT2("smallint", 21, 1005),
    INT4("integer", 23, 1007),
    INT8("bigint", 20, 1016),
    OID("oid", 26, 1028),
    /** {@link Double}, rounded to single precision. */
    FLOAT4("real", 700, 1021),
    /** {@link Double}. */
    FLOAT8("double precision", 701, 1022),
    /** {@link java.math.BigDecimal} with a scale of at least 0. */
    NUMERIC("numeric", 1700, 1231),
    /** {@link String}, ordered by code point, as for every character type. */
    TEXT("text", 25, 1009),
    VARCHAR("character varying", 1043, 1015),
    /** {@link java.util.UUID}. */
    UUID("uuid", 2950, 2951),
    /** {@link Long}: days since 1970-01-01. */
    DATE("date", 1082, 1182),
    /** {@link Long}: microseconds since 1970-01-01 00:00. */
    TIMESTAMP("timestamp without time zone", 1114, 1115),
    /** {@link Long}: microseconds since the Unix epoch. */
    TIMESTAMPTZ("timestamp with time zone", 1184, 1185),
    /** {@link Interval}. */
    INTERVAL("interval", 1186, 1187),
    /** {@link Bytes}. */
    BYTEA("bytea", 17, 1001),
    /** {@link Jsonb}. */
    JSONB("jsonb", 3802, 3807),
    /** {@link Row}; internal to plans. */
    RECORD("record", 2249, 2287),
    /** {@link String}: a literal or parameter whose type is not resolved yet. */
    UNKNOWN("unknown", 705, 0),
    /** {@link String} without trailing spaces; the text format pads it to the declared length. Without one it is a {@link PaddedText}. */
    BPCHAR("character", 1042, 1014),
    /** {@link Long}: microseconds since midnight. */
    TIME("time without time zone", 1083, 1183),
    /** {@link String} holding the text as it was given. */
    JSON("json", 114, 199),
    /** {@link String}; this and the following types serve the system catalogs. */
    NAME("name", 19, 1003),
    CHAR("\"char\"", 18, 1002),
    VOID("void", 2278, 0),
    /** {@link Row} of the object's OID and its name. */
    REGCLASS("regclass", 2205, 2210),
    REGTYPE("regtype", 2206, 2211),
    REGPROC("regproc", 24, 1008),
    REGNAMESPACE("regnamespace", 4089, 4090),
    /** {@link Row} of integers, subscripted from 0. */
    INT2VECTOR("int2vector", 22, 1006),
    /** {@link Long} that is not negative: a position in the change feed. */
    PG_LSN("pg_lsn", 3220, 3221),
    /** {@link Long} that is not negative. */
    XID8("xid8", 5069, 271),
    /** {@link String}: a sort key, a space and the label. The {@link UserType} has the name and the OIDs. */
    ENUM("anyenum", 3500, 0);

    private final String sqlName;
    private final int oid;
    private final int arrayOid;

    TypeKind(String sqlName, int oid, int arrayOid) {
        this.sqlName = sqlName;
        this.oid = oid;
        this.arrayOid = arrayOid;
    }

    public String getSqlName() {
        return sqlName;
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns {@code pg_type.typname}, such as {@code int4}. */
    public String getCatalogName() {
        return this == BOOLEAN ? "bool" : name().toLowerCase(Locale.ROOT);
    }

    /** Returns {@code pg_type.typlen}: the size of the binary format, or a negative number if it varies. */
    public int getSizeBytes() {
        return switch (this) {
            case BOOLEAN, CHAR -> 1;
            case INT2 -> 2;
            case INT4, OID, FLOAT4, DATE, VOID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, ENUM -> 4;
            case INT8, FLOAT8, TIME, TIMESTAMP, TIMESTAMPTZ, PG_LSN, XID8 -> 8;
            case UUID, INTERVAL -> 16;
            case NAME -> 64;
            case UNKNOWN -> -2;
            case NUMERIC, TEXT, VARCHAR, BPCHAR, BYTEA, JSON, JSONB, RECORD, INT2VECTOR -> -1;
        };
    }
}
