package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;

/** The factors by which one step multiplies the rates of a run. */
record LoadLevel(String label, double corrections, double pipelines, double reads, double ingest) {
    static final LoadLevel FULL = new LoadLevel("1", 1, 1, 1, 1);

    /** Parses {@code FACTOR} or {@code CORRECTIONS:READS:INGEST}. Pipelines count as corrections. */
    static LoadLevel parseLevel(String text) {
        checkArgument(
                text.matches("\\d+(\\.\\d+)?((:\\d+(\\.\\d+)?){2})?"),
                "each of --steps must be FACTOR or CORRECTIONS:READS:INGEST, but one is '%s'",
                text);
        List<Double> factors =
                Splitter.on(':').splitToStream(text).map(Double::valueOf).toList();
        return new LoadLevel(text, factors.getFirst(), factors.getFirst(), factors.get(factors.size() / 2), factors.getLast());
    }
}
