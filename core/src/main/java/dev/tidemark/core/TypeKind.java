package dev.tidemark.core;

/**
 * The SQL types, each with its PostgreSQL OIDs and its Java representation. SQL NULL is {@code null}.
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
    /** {@link String} holding the canonical text. */
    JSONB("jsonb", 3802, 3807),
    /** {@link Row}; internal to plans. */
    RECORD("record", 2249, 2287),
    /** {@link String}: a literal or parameter whose type is not resolved yet. */
    UNKNOWN("unknown", 705, 0);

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
}
