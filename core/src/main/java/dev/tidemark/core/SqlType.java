package dev.tidemark.core;

import dev.tidemark.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type with its modifiers. The value of an array type is a {@link Row} of its elements.
 *
 * @param precision the length of a varchar or the precision of a numeric or timestamp; -1 if unconstrained
 * @param scale the scale of a constrained numeric, else 0
 * @param userType present if {@code kind} is ENUM
 */
public record SqlType(
        TypeKind kind,
        int precision,
        int scale,
        boolean isArray,
        @Since(ClusterVersion.V0_5) @Nullable UserType userType) {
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

    public SqlType(TypeKind kind, int precision, int scale, boolean isArray) {
        this(kind, precision, scale, isArray, null);
    }

    public static SqlType of(UserType userType) {
        return new SqlType(TypeKind.ENUM, -1, 0, false, userType);
    }

    public static SqlType of(TypeKind kind) {
        return new SqlType(kind, -1, 0, false);
    }

    public SqlType toArrayType() {
        return new SqlType(kind, precision, scale, true, userType);
    }

    public SqlType toElementType() {
        return new SqlType(kind, precision, scale, false, userType);
    }

    public SqlType withoutModifiers() {
        return new SqlType(kind, -1, 0, isArray, userType);
    }

    public int getOid() {
        if (userType != null) {
            return userType.id() + (isArray ? 1 : 0);
        }
        return isArray ? kind.getArrayOid() : kind.getOid();
    }

    /** Returns the id of the enum of this type or of its elements, or 0 if it has none. */
    public int getUserTypeId() {
        return userType == null ? 0 : userType.id();
    }

    /** Returns {@code pg_type.typname} of this type or of its elements. */
    public String getCatalogName() {
        return userType == null ? kind.getCatalogName() : userType.name();
    }

    /** Returns the name that PostgreSQL prints for this type. */
    @Override
    public String toString() {
        String modifiers = switch (kind) {
            case VARCHAR, BPCHAR -> precision < 0 ? "" : "(" + precision + ")";
            case NUMERIC -> precision < 0 ? "" : "(" + precision + "," + scale + ")";
            default -> "";
        };
        return (userType == null ? kind.getSqlName() : userType.name()) + modifiers + (isArray ? "[]" : "");
    }
}
