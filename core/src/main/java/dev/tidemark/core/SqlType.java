package dev.tidemark.core;

/**
 * A SQL type with its modifiers. The value of an array type is a {@link Row} of its elements.
 *
 * @param precision the length of a varchar or the precision of a numeric or timestamp; -1 if unconstrained
 * @param scale the scale of a constrained numeric, else 0
 */
public record SqlType(TypeKind kind, int precision, int scale, boolean isArray) {
    public static final SqlType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final SqlType INT2 = of(TypeKind.INT2);
    public static final SqlType INT4 = of(TypeKind.INT4);
    public static final SqlType INT8 = of(TypeKind.INT8);
    public static final SqlType FLOAT4 = of(TypeKind.FLOAT4);
    public static final SqlType FLOAT8 = of(TypeKind.FLOAT8);
    public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
    public static final SqlType TEXT = of(TypeKind.TEXT);
    public static final SqlType UUID = of(TypeKind.UUID);
    public static final SqlType DATE = of(TypeKind.DATE);
    public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
    public static final SqlType BYTEA = of(TypeKind.BYTEA);
    public static final SqlType JSONB = of(TypeKind.JSONB);
    public static final SqlType RECORD = of(TypeKind.RECORD);
    public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);

    public static SqlType of(TypeKind kind) {
        return new SqlType(kind, -1, 0, false);
    }

    public SqlType toArrayType() {
        return new SqlType(kind, precision, scale, true);
    }

    public SqlType toElementType() {
        return new SqlType(kind, precision, scale, false);
    }

    public SqlType withoutModifiers() {
        return new SqlType(kind, -1, 0, isArray);
    }

    public int getOid() {
        return isArray ? kind.getArrayOid() : kind.getOid();
    }

    /** Returns the name that PostgreSQL prints for this type. */
    @Override
    public String toString() {
        String modifiers = switch (kind) {
            case VARCHAR, BPCHAR -> precision < 0 ? "" : "(" + precision + ")";
            case NUMERIC -> precision < 0 ? "" : "(" + precision + "," + scale + ")";
            default -> "";
        };
        return kind.getSqlName() + modifiers + (isArray ? "[]" : "");
    }
}
