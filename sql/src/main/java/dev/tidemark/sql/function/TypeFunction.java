package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The functions that {@code pg_type} names for each type. They cannot be called; drivers choose their codecs by the names. */
public enum TypeFunction {
    IN,
    OUT,
    RECV,
    SEND;

    /** The OID of {@code array_in} in PostgreSQL. The other functions' OIDs are derived from those of their types. */
    private static final long FIRST_ARRAY_OID = 750;

    private static final long FIRST_SCALAR_OID = 4_000_000_000L;
    private static final Set<TypeKind> KINDS_WITH_SEPARATOR = EnumSet.of(
            TypeKind.NUMERIC,
            TypeKind.UUID,
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.JSON,
            TypeKind.JSONB,
            TypeKind.RECORD,
            TypeKind.ENUM,
            TypeKind.VOID);

    /** Returns this function of {@code type} as a {@code regproc} value. */
    public Row getIdentifier(SqlType type) {
        return Row.of(getOid(type), getName(type));
    }

    static Map<Long, String> listNames() {
        Map<Long, String> names = new TreeMap<>();
        SqlType arrayType = SqlType.TEXT.toArrayType();
        for (TypeFunction function : values()) {
            names.put(function.getOid(arrayType), function.getName(arrayType));
            for (TypeKind kind : TypeKind.values()) {
                names.put(function.getOid(SqlType.of(kind)), function.getName(SqlType.of(kind)));
            }
        }
        return names;
    }

    private long getOid(SqlType type) {
        return ordinal()
                + (type.isArray()
                        ? FIRST_ARRAY_OID
                        : FIRST_SCALAR_OID + (long) type.kind().getOid() * values().length);
    }

    private String getName(SqlType type) {
        String prefix = type.isArray()
                ? "array_"
                : type.kind().getCatalogName() + (KINDS_WITH_SEPARATOR.contains(type.kind()) ? "_" : "");
        return prefix + name().toLowerCase(Locale.ROOT);
    }
}
