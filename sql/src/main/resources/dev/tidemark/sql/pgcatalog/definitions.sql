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
CREATE FUNCTION pg_catalog.pg_get_serial_sequence(text, text) RETURN
    (SELECT 'public.' || d.objid::regclass::text
    FROM pg_catalog.pg_depend d JOIN pg_catalog.pg_attribute a ON a.attrelid = d.refobjid AND a.attnum = d.refobjsubid
    WHERE d.refobjid = $1::regclass AND a.attname = $2 ORDER BY d.objid DESC LIMIT 1);
CREATE FUNCTION pg_catalog.oidvectortypes(_oid) RETURN
    (SELECT coalesce(string_agg(format_type(t, NULL), ', ' ORDER BY n), '') FROM unnest($1) WITH ORDINALITY u (t, n));
CREATE FUNCTION pg_catalog.nameconcatoid(name, oid) RETURN ($1 || '_' || $2::text)::name;
CREATE FUNCTION pg_catalog.pg_is_other_temp_schema(oid) RETURN false;
CREATE FUNCTION pg_catalog.pg_encoding_to_char(int4) RETURN CASE WHEN $1 = 6 THEN 'UTF8' ELSE '' END::name;

-- Everything is in the search path but the relations of information_schema and tidemark, whose OIDs ObjectIds assigns.
CREATE FUNCTION pg_catalog.pg_table_is_visible(oid) RETURN $1 NOT BETWEEN 14000 AND 16383;
CREATE FUNCTION pg_catalog.pg_collation_is_visible(oid) RETURN $1 IS NOT NULL;
CREATE FUNCTION pg_catalog.pg_type_is_visible(oid) RETURN $1 IS NOT NULL;
CREATE FUNCTION pg_catalog.pg_function_is_visible(oid) RETURN $1 IS NOT NULL;

CREATE FUNCTION pg_catalog.obj_description(oid) RETURN (SELECT description FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = 0);
CREATE FUNCTION pg_catalog.obj_description(oid, name) RETURN
    (SELECT description FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = 0
        AND classoid = CASE $2 WHEN 'pg_type' THEN 1247 WHEN 'pg_class' THEN 1259 WHEN 'pg_constraint' THEN 2606 END);
CREATE FUNCTION pg_catalog.col_description(oid, int4) RETURN
    (SELECT description FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = $2 AND classoid = 1259);

-- Comments on databases and roles, partitions, rules, statistics objects, triggers and user-defined functions do not exist or are not known.
CREATE FUNCTION pg_catalog.shobj_description(oid, name) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_partition_ancestors(regclass) RETURN unnest(NULL::regclass[]);
CREATE FUNCTION pg_catalog.pg_get_ruledef(oid, bool) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_triggerdef(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_triggerdef(oid, bool) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_statisticsobjdef_columns(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_function_result(oid) RETURN NULL::text;
CREATE FUNCTION pg_catalog.pg_get_function_arguments(oid) RETURN NULL::text;

CREATE FUNCTION pg_catalog.pg_relation_is_publishable(regclass) RETURN
    EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = $1::oid AND relkind = 'r' AND relnamespace = 2200);

CREATE FUNCTION pg_catalog.pg_has_role(name, name, text) RETURN
    (SELECT rolsuper OR EXISTS (SELECT FROM pg_catalog.pg_inherited_role WHERE member = $1 AND rolname = $2) FROM pg_catalog.pg_roles WHERE rolname = $1);
CREATE FUNCTION pg_catalog.pg_has_role(name, oid, text) RETURN pg_catalog.pg_has_role($1, pg_catalog.pg_get_userbyid($2), $3);
CREATE FUNCTION pg_catalog.pg_has_role(name, text) RETURN pg_catalog.pg_has_role(current_user, $1, $2);
CREATE FUNCTION pg_catalog.has_table_privilege(name, text, text) RETURN pg_catalog.has_table_privilege($1, $2::regclass::oid, $3);
CREATE FUNCTION pg_catalog.has_table_privilege(name, oid, text) RETURN
    EXISTS (SELECT FROM pg_catalog.pg_inherited_role WHERE member = $1 AND (writes_all OR reads_all AND $3 ILIKE '%select%'))
    OR EXISTS (SELECT FROM pg_catalog.pg_grant g, pg_catalog.pg_inherited_role r
        WHERE g.relid = $2 AND r.member = $1 AND g.grantee IN (r.rolname, 'public') AND strpos(upper($3), g.privilege) > 0);
CREATE FUNCTION pg_catalog.has_table_privilege(text, text) RETURN pg_catalog.has_table_privilege(current_user, $1, $2);
CREATE FUNCTION pg_catalog.has_table_privilege(oid, text) RETURN pg_catalog.has_table_privilege(current_user, $1, $2);

CREATE VIEW pg_catalog.pg_auth_members AS
    SELECT r.oid AS roleid, m.oid AS member, 10::oid AS grantor, false AS admin_option, true AS inherit_option, true AS set_option
    FROM pg_catalog.pg_inherited_role i JOIN pg_catalog.pg_roles r ON r.rolname = i.rolname JOIN pg_catalog.pg_roles m ON m.rolname = i.member
    WHERE i.direct;

CREATE VIEW information_schema.table_privileges AS
    SELECT 'tidemark'::name AS grantor, CASE g.grantee WHEN 'public' THEN 'PUBLIC' ELSE g.grantee END::name AS grantee,
        current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name, g.privilege AS privilege_type,
        'NO' AS is_grantable, CASE g.privilege WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
    FROM pg_catalog.pg_grant g JOIN pg_catalog.pg_class c ON c.oid = g.relid
    WHERE c.relkind IN ('r', 'v');

CREATE VIEW information_schema.role_table_grants AS SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW pg_catalog.pg_user AS
    SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_catalog.pg_roles WHERE rolcanlogin;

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

-- These take the OID of a type and its modifier.
CREATE FUNCTION information_schema._pg_char_max_length(oid, int4) RETURN
    CASE WHEN $1 IN ('varchar'::regtype::oid, 'bpchar'::regtype::oid) THEN nullif($2, -1) - 4 END;
CREATE FUNCTION information_schema._pg_numeric_precision(oid, int4) RETURN
    CASE $1::regtype::text WHEN 'smallint' THEN 16 WHEN 'integer' THEN 32 WHEN 'bigint' THEN 64 WHEN 'real' THEN 24
        WHEN 'double precision' THEN 53 WHEN 'numeric' THEN (nullif($2, -1) - 4) >> 16 END;
CREATE FUNCTION information_schema._pg_numeric_scale(oid, int4) RETURN
    CASE WHEN $1::regtype::text IN ('smallint', 'integer', 'bigint') THEN 0
        WHEN $1::regtype::text = 'numeric' THEN (nullif($2, -1) - 4) & 65535 END;

CREATE VIEW information_schema.schemata AS
    SELECT current_database() AS catalog_name, nspname AS schema_name, pg_catalog.pg_get_userbyid(nspowner) AS schema_owner
    FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
    SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name,
        CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
        CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
    FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v') AND n.nspname <> 'tidemark';

CREATE VIEW information_schema.views AS
    SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition
    FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
    SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name, a.attname AS column_name,
        a.attnum::int4 AS ordinal_position, CASE a.attgenerated WHEN '' THEN d.adbin END AS column_default, CASE WHEN a.attnotnull OR declared.typnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
        CASE WHEN t.typelem <> 0 THEN 'ARRAY' WHEN t.typnamespace = 2200 THEN 'USER-DEFINED' ELSE format_type(t.oid, NULL) END AS data_type,
        information_schema._pg_char_max_length(t.oid, greatest(a.atttypmod, declared.typtypmod)) AS character_maximum_length,
        CASE WHEN t.typname IN ('text', 'varchar', 'bpchar') THEN coalesce((nullif(greatest(a.atttypmod, declared.typtypmod), -1) - 4) * 4, 1 << 30) END AS character_octet_length,
        information_schema._pg_numeric_precision(t.oid, greatest(a.atttypmod, declared.typtypmod)) AS numeric_precision,
        CASE WHEN t.typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2 WHEN t.typname = 'numeric' THEN 10 END AS numeric_precision_radix,
        information_schema._pg_numeric_scale(t.oid, greatest(a.atttypmod, declared.typtypmod)) AS numeric_scale,
        CASE WHEN t.typname = 'date' THEN 0
            WHEN t.typcategory IN ('D', 'T') THEN coalesce(nullif(greatest(a.atttypmod, declared.typtypmod), -1) & 65535, 6) END AS datetime_precision,
        NULL::text AS interval_type, NULL::int4 AS interval_precision,
        NULL::name AS character_set_catalog, NULL::name AS character_set_schema, NULL::name AS character_set_name,
        NULL::name AS collation_catalog, NULL::name AS collation_schema, NULL::name AS collation_name,
        CASE declared.typtype WHEN 'd' THEN current_database() END AS domain_catalog, CASE declared.typtype WHEN 'd' THEN 'public'::name END AS domain_schema,
        CASE declared.typtype WHEN 'd' THEN declared.typname END AS domain_name,
        current_database() AS udt_catalog, CASE t.typnamespace WHEN 2200 THEN 'public' ELSE 'pg_catalog' END::name AS udt_schema, t.typname AS udt_name,
        NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int4 AS maximum_cardinality,
        a.attnum::text AS dtd_identifier, 'NO' AS is_self_referencing, CASE a.attidentity WHEN '' THEN 'NO' ELSE 'YES' END AS is_identity,
        CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END AS identity_generation, s.seqstart::text AS identity_start,
        s.seqincrement::text AS identity_increment, s.seqmax::text AS identity_maximum, s.seqmin::text AS identity_minimum,
        CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END AS identity_cycle, CASE a.attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END AS is_generated,
        CASE WHEN a.attgenerated <> '' THEN d.adbin END AS generation_expression,
        CASE c.relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
    FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid JOIN pg_catalog.pg_type declared ON declared.oid = a.atttypid
        JOIN pg_catalog.pg_type t ON t.oid = CASE declared.typtype WHEN 'd' THEN declared.typbasetype ELSE declared.oid END
        JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
        LEFT JOIN (pg_catalog.pg_depend o JOIN pg_catalog.pg_sequence s ON s.seqrelid = o.objid AND o.deptype = 'i')
            ON o.refobjid = a.attrelid AND o.refobjsubid = a.attnum
    WHERE c.relkind IN ('r', 'v') AND n.nspname <> 'tidemark';

CREATE VIEW information_schema.domains AS
    SELECT current_database() AS domain_catalog, 'public'::name AS domain_schema, d.typname AS domain_name,
        CASE WHEN t.typnamespace = 2200 THEN 'USER-DEFINED' ELSE format_type(t.oid, NULL) END AS data_type,
        information_schema._pg_char_max_length(t.oid, d.typtypmod) AS character_maximum_length,
        information_schema._pg_numeric_precision(t.oid, d.typtypmod) AS numeric_precision,
        information_schema._pg_numeric_scale(t.oid, d.typtypmod) AS numeric_scale, d.typdefault AS domain_default, current_database() AS udt_catalog,
        CASE t.typnamespace WHEN 2200 THEN 'public' ELSE 'pg_catalog' END::name AS udt_schema, t.typname AS udt_name
    FROM pg_catalog.pg_type d JOIN pg_catalog.pg_type t ON t.oid = d.typbasetype;

CREATE VIEW information_schema.table_constraints AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name,
        current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name,
        CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END AS constraint_type,
        CASE WHEN k.condeferrable THEN 'YES' ELSE 'NO' END AS is_deferrable, CASE WHEN k.condeferred THEN 'YES' ELSE 'NO' END AS initially_deferred
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = k.conrelid;

CREATE VIEW information_schema.key_column_usage AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name,
        current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name, a.attname AS column_name,
        array_position(k.conkey, a.attnum) AS ordinal_position,
        (SELECT array_position(u.conkey, k.confkey[array_position(k.conkey, a.attnum)]) FROM pg_catalog.pg_constraint u
            WHERE k.contype = 'f' AND u.conindid = k.conindid AND u.contype <> 'f') AS position_in_unique_constraint
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = k.conrelid
        JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (k.conkey)
    WHERE k.contype <> 'c';

CREATE VIEW information_schema.constraint_column_usage AS
    SELECT current_database() AS table_catalog, 'public'::name AS table_schema, c.relname AS table_name, a.attname AS column_name,
        current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name
    FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class c ON c.oid = CASE k.contype WHEN 'f' THEN k.confrelid ELSE k.conrelid END
        JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (coalesce(k.confkey, k.conkey));

CREATE FUNCTION information_schema._pg_referential_action("char") RETURN
    CASE $1 WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END;

CREATE VIEW information_schema.referential_constraints AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, k.conname AS constraint_name,
        CASE WHEN u.oid IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
        CASE WHEN u.oid IS NOT NULL THEN 'public'::name END AS unique_constraint_schema, u.conname AS unique_constraint_name, 'NONE' AS match_option,
        information_schema._pg_referential_action(k.confupdtype) AS update_rule, information_schema._pg_referential_action(k.confdeltype) AS delete_rule
    FROM pg_catalog.pg_constraint k LEFT JOIN pg_catalog.pg_constraint u ON u.conindid = k.conindid AND u.contype <> 'f'
    WHERE k.contype = 'f';

CREATE VIEW information_schema.check_constraints AS
    SELECT current_database() AS constraint_catalog, 'public'::name AS constraint_schema, conname AS constraint_name, conbin AS check_clause
    FROM pg_catalog.pg_constraint WHERE contype = 'c';

-- As in PostgreSQL, the sequence of an identity column is not listed.
CREATE VIEW information_schema.sequences AS
    SELECT current_database() AS sequence_catalog, 'public'::name AS sequence_schema, c.relname AS sequence_name,
        format_type(s.seqtypid, NULL) AS data_type, information_schema._pg_numeric_precision(s.seqtypid, -1) AS numeric_precision,
        2 AS numeric_precision_radix, 0 AS numeric_scale, s.seqstart::text AS start_value, s.seqmin::text AS minimum_value,
        s.seqmax::text AS maximum_value, s.seqincrement::text AS increment, CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END AS cycle_option
    FROM pg_catalog.pg_sequence s JOIN pg_catalog.pg_class c ON c.oid = s.seqrelid LEFT JOIN pg_catalog.pg_depend d ON d.objid = s.seqrelid
    WHERE d.deptype IS DISTINCT FROM 'i';

-- The inputs of generated columns are not listed, and there are no user-defined functions.
CREATE VIEW information_schema.column_column_usage AS
    SELECT NULL::name AS table_catalog, NULL::name AS table_schema, NULL::name AS table_name, NULL::name AS column_name,
        NULL::name AS dependent_column
    WHERE false;

CREATE VIEW information_schema.routines AS
    SELECT NULL::name AS specific_catalog, NULL::name AS specific_schema, NULL::name AS specific_name, NULL::name AS routine_catalog,
        NULL::name AS routine_schema, NULL::name AS routine_name, NULL::text AS routine_type, NULL::text AS data_type,
        NULL::int4 AS character_maximum_length, NULL::int4 AS numeric_precision, NULL::int4 AS numeric_scale,
        NULL::name AS type_udt_schema, NULL::name AS type_udt_name, NULL::text AS routine_definition
    WHERE false;

-- The size of a relation that does not exist is NULL.
CREATE FUNCTION pg_catalog.pg_relation_size(regclass) RETURN
    (SELECT coalesce((SELECT sum(bytes)::int8 FROM pg_catalog.pg_storage s WHERE s.objid = c.oid), 0) FROM pg_catalog.pg_class c WHERE c.oid = $1::oid);
CREATE FUNCTION pg_catalog.pg_relation_size(text) RETURN pg_catalog.pg_relation_size($1::regclass);
CREATE FUNCTION pg_catalog.pg_table_size(regclass) RETURN
    (SELECT coalesce((SELECT sum(bytes + history_bytes)::int8 FROM pg_catalog.pg_storage s WHERE s.objid = c.oid), 0) FROM pg_catalog.pg_class c WHERE c.oid = $1::oid);
CREATE FUNCTION pg_catalog.pg_table_size(text) RETURN pg_catalog.pg_table_size($1::regclass);
CREATE FUNCTION pg_catalog.pg_indexes_size(regclass) RETURN
    (SELECT coalesce((SELECT sum(bytes + history_bytes)::int8 FROM pg_catalog.pg_storage s WHERE s.relid = c.oid AND s.objid <> s.relid), 0) FROM pg_catalog.pg_class c WHERE c.oid = $1::oid);
CREATE FUNCTION pg_catalog.pg_indexes_size(text) RETURN pg_catalog.pg_indexes_size($1::regclass);
CREATE FUNCTION pg_catalog.pg_total_relation_size(regclass) RETURN pg_catalog.pg_table_size($1) + pg_catalog.pg_indexes_size($1);
CREATE FUNCTION pg_catalog.pg_total_relation_size(text) RETURN pg_catalog.pg_total_relation_size($1::regclass);

CREATE VIEW pg_catalog.pg_stat_user_tables AS
    SELECT s.relid, 'public'::name AS schemaname, c.relname,
        sum(scans) FILTER (WHERE objid = relid)::int8 AS seq_scan, sum(rows_read) FILTER (WHERE objid = relid)::int8 AS seq_tup_read,
        sum(scans) FILTER (WHERE objid <> relid)::int8 AS idx_scan, sum(rows_read) FILTER (WHERE objid <> relid)::int8 AS idx_tup_fetch
    FROM pg_catalog.pg_storage s JOIN pg_catalog.pg_class c ON c.oid = s.relid
    WHERE c.relkind = 'r' GROUP BY s.relid, c.relname;

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
    SELECT s.relid, s.objid AS indexrelid, 'public'::name AS schemaname, t.relname, i.relname AS indexrelname,
        scans AS idx_scan, rows_read AS idx_tup_read
    FROM pg_catalog.pg_storage s JOIN pg_catalog.pg_class t ON t.oid = s.relid JOIN pg_catalog.pg_class i ON i.oid = s.objid
    WHERE s.objid <> s.relid;
