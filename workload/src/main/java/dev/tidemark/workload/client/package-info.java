/** JDBC sessions with failover between hosts, error classification, retries and outcome look-up. */
@NullMarked
package dev.tidemark.workload.client;

import org.jspecify.annotations.NullMarked;
