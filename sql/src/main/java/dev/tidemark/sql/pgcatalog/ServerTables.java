package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineEmptyTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import com.google.common.base.Splitter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.function.ObjectIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog tables of schemas and users, and the empty ones of features that clients ask about. */
final class ServerTables {
    static final long TABLE_ACCESS_METHOD = 2;
    static final long INDEX_ACCESS_METHOD = 403;

    /** The OID of the user {@code tidemark}, which is presented as the owner of every object. */
    private static final long OWNER_OID = 10;

    private static final String OWNER_NAME = "tidemark";
    private static final long FIRST_ROLE_OID = 3_000_000_000L;
    private static final String EMPTY_TABLES = """
            pg_collation: oid oid, collname name, collnamespace oid
            pg_extension: oid oid, extname name, extowner oid, extnamespace oid, extversion text
            pg_inherits: inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool
            pg_opclass: oid oid, opcname name, opcdefault bool
            pg_partitioned_table: partrelid oid, partstrat "char"
            pg_policy: oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles _oid, polqual text, polwithcheck text
            pg_proc: oid oid, proname name, pronamespace oid, proowner oid, prokind "char", prorettype oid, proretset bool, proargtypes _oid, proargmodes _char
            pg_publication_namespace: oid oid, pnpubid oid, pnnspid oid
            pg_range: rngtypid oid, rngsubtype oid, rngmultitypid oid
            pg_rewrite: oid oid, rulename name, ev_class oid, ev_enabled "char"
            pg_statistic_ext: oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int2, stxkind _char
            pg_tablespace: oid oid, spcname name
            pg_trigger: oid oid, tgrelid oid, tgparentid oid, tgname name, tgenabled "char", tgisinternal bool, tgconstraint oid
            """;

    private ServerTables() {}

    static List<CatalogTable> createTables() {
        List<CatalogTable> tables = new ArrayList<>(List.of(
                defineTable(
                        "pg_namespace",
                        "oid oid, nspname name",
                        "nspowner oid=10, nspacl _text",
                        _ -> ObjectIds.SCHEMA_NAMES.entrySet().stream()
                                .map(schema -> listValues(schema.getKey(), schema.getValue()))),
                defineTable(
                        "pg_am",
                        "oid oid, amname name, amtype \"char\"",
                        "",
                        _ -> Stream.of(
                                listValues(TABLE_ACCESS_METHOD, "heap", "t"),
                                listValues(INDEX_ACCESS_METHOD, "btree", "i"))),
                defineTable("pg_database", "", """
                        oid oid=5, datname name=tidemark, datdba oid=10, encoding int4=6, datlocprovider "char"=b, datistemplate bool=f, datallowconn bool=t, datconnlimit int4=-1,
                        dattablespace oid=0, datcollate text=C, datctype text=C, datlocale text=C.UTF-8, daticulocale text, daticurules text, datacl _text""", _ -> Stream.<@Nullable Object[]>of(listValues())),
                defineTable(
                        "pg_roles",
                        "oid oid, rolname name, rolsuper bool, rolcreaterole bool, rolreplication bool, rolcanlogin bool",
                        """
                        rolinherit bool=t, rolcreatedb bool=f,  rolconnlimit int4=-1, rolvaliduntil timestamptz, rolbypassrls bool=f""",
                        ServerTables::describeRoles)));
        Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator(": ")
                .split(EMPTY_TABLES)
                .forEach((name, columns) -> tables.add(defineEmptyTable(name, columns)));
        return tables;
    }

    private static Stream<@Nullable Object[]> describeRoles(Catalog catalog) {
        List<UserDefinition> users = catalog.users().values().stream()
                .sorted(Comparator.comparing(UserDefinition::name))
                .toList();
        return users.stream().map(user -> {
            boolean isAdministrator = user.role() == UserDefinition.Role.ADMINISTRATOR;
            return listValues(
                    user.name().equals(OWNER_NAME) ? OWNER_OID : FIRST_ROLE_OID + users.indexOf(user),
                    user.name(),
                    isAdministrator,
                    isAdministrator,
                    user.mayUseSlots(),
                    !catalog.getPrivileges().noLoginNames().contains(user.name()));
        });
    }
}
