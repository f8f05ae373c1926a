package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Sleep;
import dev.tidemark.sql.value.FeedPositions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The conditional functions, and those that describe the server. */
final class SystemFunctions {
    static final String NULL_IF = "$nullif(any,any)";

    private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");

    private SystemFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define("$greatest(record):any", (Row operands) -> selectExtreme(operands, 1));
        registry.define(
                "$has_only_nulls(record):bool",
                (Row fields) -> Arrays.stream(fields.getValues()).allMatch(Objects::isNull));
        registry.define(
                "$has_no_nulls(record):bool",
                (Row fields) -> Arrays.stream(fields.getValues()).noneMatch(Objects::isNull));
        registry.define("$least(record):any", (Row operands) -> selectExtreme(operands, -1));
        registry.defineNullable(
                NULL_IF + ":any",
                arguments -> Values.compare(arguments.getNullable(0), arguments.getNullable(1)) == 0
                        ? null
                        : arguments.getNullable(0));
        registry.defineNullable("num_nulls(any...):int4", SystemFunctions::countNulls);
        registry.defineNullable("num_nonnulls(any...):int4", arguments -> arguments.getCount() - countNulls(arguments));
        registry.defineConstant("version():text", "PostgreSQL 18.0 (Tidemark), 64-bit");
        registry.defineConstant("current_database current_catalog():name", "tidemark");
        registry.defineConstant("current_schema():name", "public");
        registry.define(
                "current_schemas(bool):_name",
                (Boolean includesImplicit) ->
                        includesImplicit ? Row.of(ObjectIds.SEARCH_PATH.toArray()) : Row.of("public"));
        registry.defineConstant("pg_is_in_recovery():bool", false);
        registry.define("pg_size_pretty(int8):text", (Long byteCount) -> formatSize(BigDecimal.valueOf(byteCount)));
        registry.define("pg_size_pretty(numeric):text", SystemFunctions::formatSize);
        registry.define(
                "- pg_wal_lsn_diff(pg_lsn,pg_lsn):numeric",
                (Long left, Long right) -> BigDecimal.valueOf(left - right));
        registry.define("timestamp_to_lsn(int8):pg_lsn", (Long timestamp) -> FeedPositions.getLastPosition(timestamp));

        registry.define(Sleep.FUNCTION_NAME + "(float8):void", Sleep::sleepSeconds);
        SessionFunctions.defineAll(registry);
        SequenceFunctions.defineAll(registry);
        LastValues.defineAll(registry);
        TypeFunctions.defineAll(registry);
        ObjectIdentifiers.defineAll(registry);
    }

    /** Returns the first greatest value for a {@code direction} of 1, or the first least for -1, ignoring NULLs. */
    private static @Nullable Object selectExtreme(Row operands, int direction) {
        Object extreme = null;
        for (Object value : operands.getValues()) {
            if (value != null && (extreme == null || Values.compare(value, extreme) * direction > 0)) {
                extreme = value;
            }
        }
        return extreme;
    }

    private static long countNulls(Arguments arguments) {
        return IntStream.range(0, arguments.getCount())
                .filter(index -> arguments.getNullable(index) == null)
                .count();
    }

    /** Uses the smallest unit in which the rounded size is below 10,240. */
    private static String formatSize(BigDecimal byteCount) {
        BigDecimal limit = BigDecimal.valueOf(10 << 10);
        BigDecimal size = byteCount;
        int unitIndex = 0;
        while (size.abs().compareTo(limit) >= 0 && unitIndex < SIZE_UNITS.size() - 1) {
            size = byteCount.divide(BigDecimal.valueOf(1L << (10 * ++unitIndex)), 0, RoundingMode.HALF_UP);
        }
        return size.toPlainString() + " " + SIZE_UNITS.get(unitIndex);
    }
}
