package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.function.TypeCategory;
import dev.tidemark.sql.function.TypeFunction;
import dev.tidemark.sql.function.TypeFunctions;
import dev.tidemark.sql.value.TypeNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog tables of built-in types, enums and domains. */
final class TypeTables {
    /** Labels have no catalog ids, so they are numbered from this OID in each read. */
    private static final long FIRST_LABEL_OID = 2_500_000_000L;

    private TypeTables() {}

    /**
     * A row of {@code pg_type}, and that of its array type.
     *
     * @param definition null for a built-in type
     */
    private record Entry(SqlType valueType, @Nullable TypeDefinition definition) {
        long getOid(boolean isArray) {
            if (definition != null) {
                return definition.id() + (isArray ? 1L : 0L);
            }
            return isArray ? valueType.kind().getArrayOid() : valueType.getOid();
        }

        @Nullable
        Object[] describeType(boolean isArray, Catalog catalog) {
            SqlType type = isArray ? valueType.toArrayType() : valueType;
            TypeCategory category = TypeCategory.getCategory(type);
            TypeDefinition.Domain domain = !isArray && definition instanceof TypeDefinition.Domain own ? own : null;
            String kind = switch (category) {
                case PSEUDO, UNKNOWN -> "p";
                case ENUM -> "e";
                default -> "b";
            };
            return listValues(
                    getOid(isArray),
                    (isArray ? "_" : "") + (definition == null ? type.getCatalogName() : definition.name()),
                    definition == null ? ObjectIds.CATALOG_SCHEMA : ObjectIds.PUBLIC_SCHEMA,
                    getLength(type),
                    domain == null ? kind : "d",
                    String.valueOf(category.getCode()),
                    definition == null && TypeCategory.isPreferred(type),
                    isArray ? getOid(false) : 0L,
                    isArray ? 0L : getOid(true),
                    TypeFunction.IN.getIdentifier(type),
                    TypeFunction.OUT.getIdentifier(type),
                    TypeFunction.RECV.getIdentifier(type),
                    TypeFunction.SEND.getIdentifier(type),
                    domain != null && domain.notNullName() != null,
                    domain == null ? 0 : getDeclaredOid(type, domain.parent()),
                    domain == null ? -1 : getDeclaredModifier(type, domain.parent()),
                    domain == null || domain.defaultValue() == null
                            ? null
                            : formatExpression(domain.defaultValue(), catalog),
                    ",");
        }
    }

    static List<CatalogTable> createTables() {
        return List.of(
                defineTable(
                        "pg_type",
                        "oid oid, typname name, typnamespace oid, typlen int2, typtype \"char\", typcategory \"char\", typispreferred bool, typelem oid, typarray oid, "
                                + "typinput regproc, typoutput regproc, typreceive regproc, typsend regproc, typnotnull bool, typbasetype oid, typtypmod int4, typdefault text, typdelim \"char\"",
                        "typowner oid=10, typisdefined bool=t, typrelid oid=0, typndims int4=0, typcollation oid=0, typacl _text",
                        TypeTables::describeTypes),
                defineTable(
                        "pg_enum",
                        "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
                        "",
                        TypeTables::describeLabels),
                // PostgreSQL has no such table. It replaces a recursive query for the type at the bottom of a domain.
                defineTable(
                        "pg_domain",
                        "domainid oid, valuetypid oid, valuetypmod int4, checks _text",
                        "",
                        catalog -> listDomains(catalog)
                                .map(domain -> listValues(
                                        domain.id(),
                                        domain.valueType().getOid(),
                                        TypeNames.getTypeModifier(domain.valueType()),
                                        CatalogTable.createRow(domain.listAllChecks().stream()
                                                .map(check -> "CHECK (" + formatExpression(check.predicate(), catalog)
                                                        + ")"))))));
    }

    static int getLength(SqlType type) {
        return type.isArray() ? -1 : type.kind().getSizeBytes();
    }

    /** Returns the OID of {@code domain}, or without one that of {@code valueType}. */
    static int getDeclaredOid(SqlType valueType, TypeDefinition.@Nullable Domain domain) {
        return domain == null ? valueType.getOid() : domain.id();
    }

    static int getDeclaredModifier(SqlType valueType, TypeDefinition.@Nullable Domain domain) {
        return domain == null ? TypeNames.getTypeModifier(valueType) : -1;
    }

    static Stream<TypeDefinition.Domain> listDomains(Catalog catalog) {
        return listDefinitions(catalog)
                .filter(TypeDefinition.Domain.class::isInstance)
                .map(TypeDefinition.Domain.class::cast);
    }

    /** Prints the default or a check of a domain. */
    static String formatExpression(Expression expression, Catalog catalog) {
        return ExpressionPrinter.printExpression(TypeFunctions.refreshExpression(expression, catalog), _ -> "VALUE");
    }

    private static Stream<TypeDefinition> listDefinitions(Catalog catalog) {
        return catalog.types().values().stream().sorted(Comparator.comparingInt(TypeDefinition::id));
    }

    private static Stream<@Nullable Object[]> describeTypes(Catalog catalog) {
        return Stream.concat(
                        TypeNames.listBuiltInKinds().stream().map(kind -> new Entry(SqlType.of(kind), null)),
                        listDefinitions(catalog).map(definition -> new Entry(definition.valueType(), definition)))
                .flatMap(entry -> Stream.of(false, true)
                        .filter(isArray -> entry.getOid(isArray) != 0)
                        .map(isArray -> entry.describeType(isArray, catalog)));
    }

    private static Stream<@Nullable Object[]> describeLabels(Catalog catalog) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        listDefinitions(catalog).forEach(type -> {
            List<String> labels =
                    type instanceof TypeDefinition.Enumeration enumeration ? enumeration.listLabels() : List.of();
            for (int index = 0; index < labels.size(); index++) {
                rows.add(listValues(FIRST_LABEL_OID + rows.size(), type.id(), index + 1.0, labels.get(index)));
            }
        });
        return rows.stream();
    }
}
