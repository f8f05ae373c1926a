package dev.tidemark.systemtests.clients;

import org.jspecify.annotations.Nullable;

/** An application that uses one framework, with default settings, on the schema of {@code freight.sql} at a JDBC URL. */
interface Framework {
    /** Returns the schema as the framework's introspection reports it. */
    String describeSchema(String url) throws Exception;

    /** Returns the results of the framework's common operations other than those of a reroute. */
    String useFeatures(String url) throws Exception;

    /**
     * Moves the 20 shipments of truck 1 to depot 2, with an UPDATE and an INSERT each, in one transaction. Retries on 40001.
     *
     * @param lastDock the dock of the last shipment; the others get dock 7
     * @param concurrentSql what another session commits after the first attempt has read the shipments
     * @return {@code committed} or the SQLSTATE for each attempt, separated by spaces
     */
    String runReroute(String url, int lastDock, @Nullable String concurrentSql) throws Exception;
}
