package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * The factors by which one step multiplies the rates of a run.
 *
 * @param isProbe whether each correction and read is a {@code SELECT 1}, and nothing else is sent
 */
record LoadLevel(String label, double corrections, double pipelines, double reads, double ingest, boolean isProbe) {
    static final LoadLevel FULL = parseLevel("1");

    private static final String PROBE_PREFIX = "probe:";

    /** Parses {@code FACTOR}, {@code probe:FACTOR} or {@code CORRECTIONS:READS:INGEST}. Pipelines count as corrections. */
    static LoadLevel parseLevel(String text) {
        checkArgument(
                text.matches("(probe:|F:F:)?F".replace("F", "\\d+(\\.\\d+)?")),
                "each of --steps must be FACTOR, probe:FACTOR or CORRECTIONS:READS:INGEST, but one is '%s'",
                text);
        List<Double> factors = Splitter.on(':')
                .splitToStream(text.replace(PROBE_PREFIX, ""))
                .map(Double::valueOf)
                .toList();
        return new LoadLevel(
                text,
                factors.getFirst(),
                factors.getFirst(),
                factors.get(factors.size() / 2),
                factors.getLast(),
                text.startsWith(PROBE_PREFIX));
    }
}
