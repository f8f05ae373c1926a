package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.sql.catalog.Catalog;

/** A committed timestamp, and the catalog and topology at it. */
public record ClusterSnapshot(long timestamp, Catalog catalog, Topology topology, OutcomeHorizon outcomeHorizon) {
    public ClusterSnapshot withTimestamp(long newTimestamp) {
        return new ClusterSnapshot(newTimestamp, catalog, topology, outcomeHorizon);
    }
}
