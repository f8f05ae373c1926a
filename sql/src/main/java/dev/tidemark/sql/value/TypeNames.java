package dev.tidemark.sql.value;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maps between types and the names, OIDs and type modifiers by which clients know them. */
public final class TypeNames {
    /** The length of the varlena header, which PostgreSQL adds to the type modifiers of strings and numerics. */
    private static final int HEADER_BYTES = 4;

    private static final int MAX_STRING_LENGTH = 10_485_760;
    private static final int MAX_NUMERIC_PRECISION = 1000;
    private static final int MAX_TIME_PRECISION = 6;
    private static final int FLOAT4_MANTISSA_BITS = 24;
    private static final int FLOAT8_MANTISSA_BITS = 53;
    private static final int SCALE_MASK = 0x7FF;

    private static final Map<String, TypeKind> KINDS_BY_NAME = new HashMap<>(Map.of(
            "int",
            TypeKind.INT4,
            "decimal",
            TypeKind.NUMERIC,
            "dec",
            TypeKind.NUMERIC,
            "char varying",
            TypeKind.VARCHAR));
    private static final Map<Integer, SqlType> TYPES_BY_OID = new HashMap<>();
    private static final Set<String> UNSUPPORTED_NAMES = Set.of(
            "time with time zone",
            "timetz",
            "money",
            "inet",
            "cidr",
            "macaddr",
            "bit",
            "bit varying",
            "varbit",
            "xml",
            "point",
            "line",
            "box",
            "polygon",
            "circle",
            "tsvector",
            "tsquery",
            "jsonpath",
            "int4range",
            "int8range",
            "numrange",
            "tsrange",
            "tstzrange",
            "daterange",
            "int4multirange",
            "int8multirange",
            "nummultirange",
            "tsmultirange",
            "tstzmultirange",
            "datemultirange",
            "macaddr8",
            "lseg",
            "path",
            "pg_snapshot",
            "txid_snapshot",
            "tid",
            "xid",
            "cid",
            "refcursor",
            "aclitem",
            "oidvector",
            "regrole",
            "regoper",
            "regoperator",
            "regprocedure",
            "regconfig",
            "regdictionary",
            "regcollation",
            "nchar",
            "national",
            "setof");

    static {
        for (TypeKind kind : listBuiltInKinds()) {
            KINDS_BY_NAME.put(kind.getCatalogName(), kind);
            KINDS_BY_NAME.put(kind.getSqlName(), kind);
            TYPES_BY_OID.put(kind.getOid(), SqlType.of(kind));
            if (kind.getArrayOid() != 0) {
                TYPES_BY_OID.put(kind.getArrayOid(), SqlType.of(kind).toArrayType());
            }
        }
    }

    private TypeNames() {}

    public static Set<TypeKind> listBuiltInKinds() {
        return EnumSet.complementOf(EnumSet.of(TypeKind.ENUM));
    }

    /** Returns whether {@link #resolveType} knows {@code name}, if only as unsupported. */
    public static boolean isBuiltIn(String name) {
        return KINDS_BY_NAME.containsKey(name.startsWith("_") ? name.substring(1) : name)
                || UNSUPPORTED_NAMES.contains(name)
                || name.equals("float");
    }

    /** Returns the type with {@code oid}, or null if there is none. */
    public static @Nullable SqlType findType(int oid) {
        return TYPES_BY_OID.get(oid);
    }

    /**
     * Returns the type that SQL text names.
     *
     * @param name the unqualified name in lower case, with single spaces between words, and with its quotes if it is {@code "char"}
     * @param modifiers the numbers in parentheses
     */
    public static SqlType resolveType(String name, List<Integer> modifiers) {
        if (name.equals("float")) {
            int bitCount = modifiers.isEmpty()
                    ? FLOAT8_MANTISSA_BITS
                    : checkRange("precision for type float", modifiers.getFirst(), 1, FLOAT8_MANTISSA_BITS);
            return bitCount <= FLOAT4_MANTISSA_BITS ? SqlType.FLOAT4 : SqlType.FLOAT8;
        }
        if (name.equals("char") || name.equals("character")) {
            return applyModifiers(TypeKind.BPCHAR, modifiers.isEmpty() ? List.of(1) : modifiers);
        }
        boolean isArray = name.startsWith("_");
        TypeKind kind = KINDS_BY_NAME.get(isArray ? name.substring(1) : name);
        if (kind == null) {
            throw UNSUPPORTED_NAMES.contains(name)
                    ? SqlException.createUnsupported("type " + name)
                    : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
        }
        SqlType type = modifiers.isEmpty() ? SqlType.of(kind) : applyModifiers(kind, modifiers);
        return isArray ? type.toArrayType() : type;
    }

    private static SqlType applyModifiers(TypeKind kind, List<Integer> modifiers) {
        if (modifiers.size() > (kind == TypeKind.NUMERIC ? 2 : 1)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
        }
        int first = modifiers.getFirst();
        int precision = switch (kind) {
            case VARCHAR, BPCHAR -> checkRange("length for type " + kind.getCatalogName(), first, 1, MAX_STRING_LENGTH);
            case NUMERIC -> checkRange("NUMERIC precision", first, 1, MAX_NUMERIC_PRECISION);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                checkRange("precision", Math.min(first, MAX_TIME_PRECISION), 0, MAX_TIME_PRECISION);
            default ->
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "type modifier is not allowed for type \"" + kind.getCatalogName() + "\"");
        };
        int scale = modifiers.size() < 2
                ? 0
                : checkRange("NUMERIC scale", modifiers.getLast(), -MAX_NUMERIC_PRECISION, MAX_NUMERIC_PRECISION);
        return new SqlType(kind, precision, scale, false);
    }

    private static int checkRange(String description, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    description + " " + value + " must be between " + minimum + " and " + maximum);
        }
        return value;
    }

    /** Returns the {@code typmod} of RowDescription and {@code pg_attribute}. */
    public static int getTypeModifier(SqlType type) {
        if (type.precision() < 0) {
            return -1;
        }
        return switch (type.kind()) {
            case VARCHAR, BPCHAR -> type.precision() + HEADER_BYTES;
            case NUMERIC -> (type.precision() << Short.SIZE | (type.scale() & SCALE_MASK)) + HEADER_BYTES;
            case INTERVAL -> Short.MAX_VALUE << Short.SIZE | type.precision();
            default -> type.precision();
        };
    }

    /** Returns {@code type} as SQL text. */
    public static String quoteType(SqlType type) {
        return type.userType() == null ? type.toString() : formatType(type, -1);
    }

    /** Returns the SQL name of {@code type} with the modifiers that the result of {@link #getTypeModifier} encodes. */
    public static String formatType(SqlType type, int typeModifier) {
        String name = type.userType() == null ? type.kind().getSqlName() : Texts.quoteIdentifier(type.getCatalogName());
        int payload = typeModifier - HEADER_BYTES;
        String modified = typeModifier < 0
                ? name
                : switch (type.kind()) {
                    case VARCHAR, BPCHAR -> name + "(" + payload + ")";
                    case NUMERIC -> name + "(" + (payload >> Short.SIZE) + "," + (payload << 21 >> 21) + ")";
                    case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                        name.replaceFirst("\\w+", "$0(" + (short) typeModifier + ")");
                    default -> name;
                };
        return type.isArray() ? modified + "[]" : modified;
    }
}
