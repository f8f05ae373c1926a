-- The views and functions of pg_catalog and information_schema. PgCatalog reads this file; a definition starts with CREATE at
-- the start of a line and ends with a semicolon at the end of one. A function is an expression over $1, $2 and so on.

CREATE FUNCTION pg_catalog.pg_get_expr(text, oid) RETURN $1;
CREATE FUNCTION pg_catalog.pg_get_expr(text, oid, bool) RETURN $1;
CREATE FUNCTION pg_catalog.pg_get_indexdef(oid) RETURN pg_catalog.pg_get_indexdef($1, 0, false);
CREATE FUNCTION pg_catalog.pg_get_indexdef(oid, int4, bool) RETURN
    (SELECT CASE WHEN $3 THEN prettydefinition ELSE definition END FROM pg_catalog.pg_definition WHERE objid = $1 AND objsubid = $2);
CREATE FUNCTION pg_catalog.pg_get_constraintdef(oid) RETURN pg_catalog.pg_get_indexdef($1);
CREATE FUNCTION pg_catalog.pg_get_constraintdef(oid, bool) RETURN pg_catalog.pg_get_indexdef($1);
CREATE FUNCTION pg_catalog.pg_get_viewdef(oid) RETURN pg_catalog.pg_get_indexdef($1);
CREATE FUNCTION pg_catalog.pg_get_viewdef(oid, bool) RETURN pg_catalog.pg_get_indexdef($1);
CREATE FUNCTION pg_catalog.pg_get_userbyid(oid) RETURN (SELECT rolname FROM pg_catalog.pg_roles WHERE oid = $1);
CREATE FUNCTION pg_catalog.pg_encoding_to_char(int4) RETURN CASE WHEN $1 = 6 THEN 'UTF8' ELSE '' END::name;

-- Everything is in the search path but the relations of the schema tidemark, whose OIDs are below those of users' relations.
CREATE FUNCTION pg_catalog.pg_table_is_visible(oid) RETURN $1 >= 16384;
CREATE FUNCTION pg_catalog.pg_collation_is_visible(oid) RETURN $1 IS NOT NULL;
CREATE FUNCTION pg_catalog.pg_type_is_visible(oid) RETURN $1 IS NOT NULL;
CREATE FUNCTION pg_catalog.pg_function_is_visible(oid) RETURN $1 IS NOT NULL;

-- Comments, sizes, partitions, publications, rules, statistics objects and user-defined functions do not exist or are not known.
CREATE FUNCTION pg_catalog.obj_description(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.obj_description(oid, name) RETURN NULL::text;
CREATE FUNCTION pg_catalog.shobj_description(oid, name) RETURN NULL::text;
CREATE FUNCTION pg_catalog.col_description(oid, int4) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_table_size(oid) RETURN NULL::int8;
CREATE FUNCTION pg_catalog.pg_size_pretty(int8) RETURN $1 || ' bytes';
CREATE FUNCTION pg_catalog.pg_partition_ancestors(regclass) RETURN unnest(NULL::regclass[]);
CREATE FUNCTION pg_catalog.pg_relation_is_publishable(regclass) RETURN false;
CREATE FUNCTION pg_catalog.pg_get_ruledef(oid, bool) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_serial_sequence(text, text) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_statisticsobjdef_columns(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_function_result(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_function_arguments(oid) RETURN NULL::text;

CREATE VIEW pg_catalog.pg_user AS
    SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_catalog.pg_roles;

CREATE VIEW pg_catalog.pg_tables AS
    SELECT 'public'::name AS schemaname, relname AS tablename, pg_catalog.pg_get_userbyid(relowner) AS tableowner, NULL::name AS tablespace,
        relhasindex AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
    FROM pg_catalog.pg_class WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_views AS
    SELECT 'public'::name AS schemaname, relname AS viewname, pg_catalog.pg_get_userbyid(relowner) AS viewowner,
        pg_catalog.pg_get_viewdef(oid) AS definition
    FROM pg_catalog.pg_class WHERE relkind = 'v' AND relnamespace = 2200;

CREATE VIEW pg_catalog.pg_matviews AS
    SELECT 'public'::name AS schemaname, relname AS matviewname, pg_catalog.pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
        relhasindex AS hasindexes, true AS ispopulated, pg_catalog.pg_get_viewdef(oid) AS definition
    FROM pg_catalog.pg_class WHERE relkind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
    SELECT 'public'::name AS schemaname, t.relname AS tablename, c.relname AS indexname, NULL::name AS tablespace,
        pg_catalog.pg_get_indexdef(c.oid) AS indexdef
    FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class t ON t.oid = i.indrelid JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid;

CREATE VIEW information_schema.schemata AS
    SELECT current_database() AS catalog_name, nspname AS schema_name, pg_catalog.pg_get_userbyid(nspowner) AS schema_owner
    FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
    SELECT current_database() AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
        CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
        CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
    FROM pg_catalog.pg_class WHERE relkind IN ('r', 'v') AND relnamespace = 2200;

CREATE VIEW information_schema.views AS
    SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition
    FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
    SELECT current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name, a.attname AS column_name,
        a.attnum::int4 AS ordinal_position, d.adbin AS column_default, CASE WHEN a.attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
        CASE WHEN t.typelem <> 0 THEN 'ARRAY' ELSE format_type(t.oid, NULL) END AS data_type,
        CASE WHEN t.typname IN ('varchar', 'bpchar') THEN nullif(a.atttypmod, -1) - 4 END AS character_maximum_length,
        CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN t.typlen * 8 WHEN t.typname = 'float4' THEN 24 WHEN t.typname = 'float8' THEN 53
            WHEN t.typname = 'numeric' THEN (nullif(a.atttypmod, -1) - 4) >> 16 END AS numeric_precision,
        CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0
            WHEN t.typname = 'numeric' THEN (nullif(a.atttypmod, -1) - 4) & 65535 END AS numeric_scale,
        CASE WHEN t.typname = 'date' THEN 0
            WHEN t.typcategory IN ('D', 'T') THEN coalesce(nullif(a.atttypmod, -1) & 65535, 6) END AS datetime_precision,
        current_database() AS udt_catalog, 'pg_catalog'::name AS udt_schema, t.typname AS udt_name,
        CASE a.attidentity WHEN '' THEN 'NO' ELSE 'YES' END AS is_identity,
        CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END AS identity_generation, 'NEVER' AS is_generated
    FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
        LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
    WHERE c.relkind IN ('r', 'v') AND c.relnamespace = 2200;

CREATE VIEW information_schema.table_constraints AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name,
        current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name,
        CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' ELSE 'CHECK' END AS constraint_type,
        'NO' AS is_deferrable, 'NO' AS initially_deferred
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = k.conrelid;

CREATE VIEW information_schema.key_column_usage AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name,
        current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name, a.attname AS column_name,
        array_position(k.conkey, a.attnum) AS ordinal_position
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = k.conrelid
        JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (k.conkey);
