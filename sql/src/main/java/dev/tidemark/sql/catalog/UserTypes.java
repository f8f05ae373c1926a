package dev.tidemark.sql.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.UserType;
import dev.tidemark.sql.value.EnumValues;
import dev.tidemark.sql.value.Texts;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks up enums and domains. */
public final class UserTypes {
    /** A prepared statement needs the labels for each Bind. Weak keys are compared by identity. */
    private static final Cache<TypeDefinition.Enumeration, SqlType> INPUT_TYPES =
            CacheBuilder.newBuilder().weakKeys().build();

    private UserTypes() {}

    /** Returns whether {@code type} is what a syntax tree has for a name that is not built in. */
    public static boolean isReference(SqlType type) {
        return type.userType() != null && type.getUserTypeId() == 0;
    }

    public static @Nullable TypeDefinition findByName(Collection<TypeDefinition> types, String name) {
        return types.stream()
                .filter(type -> type.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the definition that {@code reference} or its elements name, or throws 42704. */
    public static TypeDefinition getDefinition(Catalog catalog, SqlType reference) {
        TypeDefinition definition = findByName(catalog.types().values(), reference.getCatalogName());
        if (definition == null) {
            throw createUndefined(reference);
        }
        if (reference.precision() >= 0) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + definition.name() + "\"");
        }
        if (reference.isArray() && definition instanceof TypeDefinition.Domain) {
            throw SqlException.createUnsupported("an array of a domain");
        }
        return definition;
    }

    /** Returns the type that the values of {@code declared}, which is from a syntax tree, have in expressions. */
    public static SqlType resolveType(Catalog catalog, SqlType declared) {
        return isReference(declared)
                ? copyShape(declared, getDefinition(catalog, declared).valueType())
                : declared;
    }

    /** Returns the domain of the table column {@code origin}, or null if it has none. */
    public static TypeDefinition.@Nullable Domain findDomain(Catalog catalog, ResultColumn.Origin origin) {
        return !origin.equals(ResultColumn.Origin.NONE)
                        && catalog.tables().get(origin.relationId()) instanceof TableDefinition table
                ? table.columns().stream()
                        .filter(column -> !column.hidden())
                        .toList()
                        .get(origin.attributeNumber() - 1)
                        .domain()
                : null;
    }

    /** As {@link #resolveType}, for a parameter, whose values nothing would check against a domain. */
    public static SqlType resolveParameterType(Catalog catalog, SqlType reference) {
        if (getDefinition(catalog, reference) instanceof TypeDefinition.Domain) {
            throw SqlException.createUnsupported("a parameter whose declared type is a domain");
        }
        return resolveType(catalog, reference);
    }

    /** Returns the enum or array of one that has {@code oid}, or null if there is none. */
    public static @Nullable SqlType findType(Catalog catalog, int oid) {
        if (catalog.types().get(oid) instanceof TypeDefinition.Enumeration enumeration) {
            return enumeration.valueType();
        }
        return catalog.types().get(oid - 1) instanceof TypeDefinition.Enumeration element
                ? element.valueType().toArrayType()
                : null;
    }

    /** Returns {@code type} in the form that parses input, which for an enum has its current labels. */
    public static SqlType toInputType(Catalog catalog, SqlType type) {
        if (type.userType() == null) {
            return type;
        }
        if (!(catalog.types().get(type.getUserTypeId()) instanceof TypeDefinition.Enumeration enumeration)) {
            throw createUndefined(type);
        }
        SqlType cached = INPUT_TYPES.getIfPresent(enumeration);
        if (cached == null) {
            cached = SqlType.of(new UserType(
                    enumeration.id(),
                    enumeration.name(),
                    Maps.uniqueIndex(enumeration.values(), EnumValues::getLabel)));
            INPUT_TYPES.put(enumeration, cached);
        }
        return copyShape(type, cached);
    }

    /** Returns whether each enum of {@code left} that {@code right} has too still has all of its values there. */
    public static boolean haveSameValues(Catalog left, Catalog right) {
        return left.types().values().stream()
                .allMatch(type -> !(type instanceof TypeDefinition.Enumeration first
                                && right.types().get(type.id()) instanceof TypeDefinition.Enumeration second)
                        || first.values().equals(second.values())
                        || Set.copyOf(second.values()).containsAll(first.values()));
    }

    /** Returns the quoted names of the users' types and their array types by OID. */
    public static Map<Long, String> listNames(Catalog catalog) {
        Map<Long, String> names = new TreeMap<>();
        for (TypeDefinition type : catalog.types().values()) {
            names.put((long) type.id(), Texts.quoteIdentifier(type.name()));
            names.put(type.id() + 1L, Texts.quoteIdentifier(type.name()) + "[]");
        }
        return names;
    }

    private static SqlType copyShape(SqlType shape, SqlType elementType) {
        return shape.isArray() ? elementType.toArrayType() : elementType;
    }

    private static SqlException createUndefined(SqlType type) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + type + "\" does not exist");
    }
}
