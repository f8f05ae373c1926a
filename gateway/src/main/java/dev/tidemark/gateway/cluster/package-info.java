/**
 * A gateway's calls to the log leader, and the latest timestamp, catalog and topology that it knows of.
 *
 * <p>All sessions share one {@link dev.tidemark.gateway.cluster.ClusterClient}, and any thread may call it. A call that takes a cancellation blocks.
 *
 * <ul>
 * <li>The known snapshot is committed, and may be old. Only a refreshed one includes everything committed before the call.
 * <li>A request is sent at most once, unless it is safe to repeat. One without a response has an unknown outcome.
 * <li>The packages that build on this one take time, randomness and background work only from {@link dev.tidemark.gateway.cluster.Platform},
 *     so that a seed determines a simulation.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.cluster;

import org.jspecify.annotations.NullMarked;
