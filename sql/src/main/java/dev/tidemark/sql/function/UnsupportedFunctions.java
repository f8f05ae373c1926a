package dev.tidemark.sql.function;

import java.util.Set;

/** PostgreSQL functions that are missing here in whole or in part. A call gets "not supported" instead of "does not exist". */
final class UnsupportedFunctions {
    private static final Set<String> NAMES = Set.of("""
            array_fill array_replace array_sort array_to_json bit_and bit_or bit_xor corr covar_pop covar_samp crc32 cume_dist
            current_time currval dense_rank factorial first_value json_array_elements json_each json_extract_path
            json_each_text json_extract_path_text jsonb_path_query_first any_value array_positions
            jsonb_insert jsonb_path_exists jsonb_path_query jsonb_populate_record jsonb_pretty
            jsonb_to_record jsonb_to_recordset lag last_value lastval lead mode nextval normalize nth_value ntile
            percent_rank percentile_cont percentile_disc pg_advisory_lock pg_advisory_xact_lock pg_notify pg_relation_size
            pg_total_relation_size pg_try_advisory_lock random_normal rank regexp_instr row_number row_to_json
            setseed setval stddev stddev_pop stddev_samp to_char to_number to_tsquery to_tsvector txid_current var_pop
            var_samp variance width_bucket""".split("\\s"));

    private UnsupportedFunctions() {}

    static boolean isKnown(String name) {
        return NAMES.contains(name);
    }
}
