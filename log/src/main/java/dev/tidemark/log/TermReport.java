package dev.tidemark.log;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The highest term that a replica has stored. A replica that has not passed its rejoin gate reports none. */
public record TermReport(String groupId, long term) {
    public static final Endpoint<Empty, TermReport> ENDPOINT =
            Endpoint.of("log.getTerm", Lane.INTERACTIVE, Empty.class, TermReport.class);

    /** Asks each of {@code replicas} for its report. */
    public static Map<NodeAddress, CompletableFuture<TermReport>> requestReports(
            Transport transport, List<NodeAddress> replicas, long timeoutMillis) {
        Map<NodeAddress, CompletableFuture<TermReport>> reports = new HashMap<>();
        replicas.forEach(
                replica -> reports.put(replica, transport.call(replica, ENDPOINT, Empty.INSTANCE, timeoutMillis)));
        return reports;
    }
}
