package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.operator.EstimateReads;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Probe;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Evaluates the {@link Probe}s of one execution. */
record PlanProber(SessionResources resources, StatementContext context) {
    private static final int MAX_RANDOM_COUNT_BITS = 22;

    /** Leaves a portal whose catalog is outdated as it is, because the coordinator plans it again and reports any error. */
    void choosePlan(Portal portal) {
        Catalog catalog = resources.coordinator().getCatalog();
        if (catalog.version() == portal.getPlan().catalogVersion()) {
            portal.choosePlan(catalog, probes -> evaluateProbes(probes, catalog));
        }
    }

    /** Returns no results if the workers give none. The statement then meets the same failure, or needs other workers. */
    private Map<Probe, Long> evaluateProbes(List<Probe> probes, Catalog catalog) {
        Map<Probe, Long> results = new HashMap<>();
        Map<Probe, ReadSpec> reads = new LinkedHashMap<>();
        for (Probe probe : probes) {
            try {
                switch (probe) {
                    case Probe.Value value -> results.put(probe, evaluateValue(value.expression()));
                    case Probe.RowCount count -> reads.put(probe, EstimateReads.createRead(count, catalog, context));
                    case Probe.EarlyMatch match -> reads.put(probe, EstimateReads.createRead(match, catalog, context));
                    case Probe.RowsPerKey key -> reads.put(probe, EstimateReads.createRead(key));
                }
            } catch (SqlException _) {
                // The statement reports the error if one of its rows reaches that expression.
                results.put(probe, Probe.UNKNOWN);
            }
        }
        try {
            Map<ReadSpec, Long> counts = reads.isEmpty()
                    ? Map.of()
                    : resources
                            .coordinator()
                            .estimateRows(reads.values(), resources.activity().getCancellation());
            int seed = resources.settings().getValues().getEstimateSeed();
            reads.forEach((probe, read) -> results.put(
                    probe,
                    Probe.roundCount(seed == 0 ? Objects.requireNonNull(counts.get(read)) : drawCount(seed, read))));
            return results;
        } catch (SqlException _) {
            return Map.of();
        }
    }

    private static long drawCount(int seed, ReadSpec read) {
        int hash = Arrays.hashCode(Codec.of(ReadSpec.class).encode(read));
        return 1L << new SplittableRandom((long) seed << Integer.SIZE ^ hash).nextInt(MAX_RANDOM_COUNT_BITS);
    }

    private long evaluateValue(Expression expression) {
        return switch (ExpressionCompiler.compile(expression).evaluate(Row.EMPTY, context)) {
            case Boolean isTrue -> isTrue ? 1 : 0;
            case Long count -> Probe.roundCount(count);
            case null, default -> Probe.NULL;
        };
    }
}
