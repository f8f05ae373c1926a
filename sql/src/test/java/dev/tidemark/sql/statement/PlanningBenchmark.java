package dev.tidemark.sql.statement;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.parser.LiteralNormalizer;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the CPU time of literal normalization, parsing and planning. Run its main method on the test class path. */
final class PlanningBenchmark {
    private static final long ROUND_NANOS = 1_000_000_000;
    private static final int ROUND_COUNT = 5;

    private PlanningBenchmark() {}

    public static void main(String[] arguments) {
        Catalog catalog = PlannerFixture.createFreight().getCatalog();
        Planner planner = new Planner(List.of(), UnaryOperator.identity());
        Map<String, String> textsByName = new LinkedHashMap<>();
        textsByName.put(
                "point UPDATE",
                "UPDATE shipments SET dock = 3, version = version + 1 WHERE id = 123456 RETURNING version");
        textsByName.put(
                "NOT EXISTS",
                "UPDATE shipments s SET status = 'released' WHERE id = 123456 AND NOT EXISTS (SELECT 1 FROM holds h WHERE h.shipment_id = s.id)");
        textsByName.put(
                "1,000 rows",
                IntStream.range(0, 1_000)
                        .mapToObj("(%d, 77, 'customs', '2027-01-01 10:00+00')"::formatted)
                        .collect(Collectors.joining(", ", "INSERT INTO holds VALUES ", "")));
        textsByName.forEach((name, text) -> {
            ParsedStatement parsed = StatementParser.parse(text).getFirst();
            System.out.printf(
                    "%-14s normalize %9.1f us   parse %9.1f us   plan %9.1f us%n",
                    name,
                    measureMicros(() -> LiteralNormalizer.normalize(text)),
                    measureMicros(() -> StatementParser.parse(text)),
                    measureMicros(() -> planner.plan(parsed, catalog, List.of())));
        });
    }

    /** Returns the mean of the last round; the earlier ones warm up the compiler. */
    private static double measureMicros(Supplier<Object> action) {
        LongSupplier clock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        double micros = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = clock.getAsLong();
            long callCount = 0;
            while (callCount % 16 != 0 || clock.getAsLong() - startNanos < ROUND_NANOS) {
                Objects.requireNonNull(action.get());
                callCount++;
            }
            micros = (clock.getAsLong() - startNanos) / 1e3 / callCount;
        }
        return micros;
    }
}
