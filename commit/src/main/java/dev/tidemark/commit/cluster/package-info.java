/**
 * The replicated state of the cluster: catalog, topology, retention and open stages.
 *
 * <p>{@link dev.tidemark.commit.cluster.ClusterState} is immutable, so any thread may read it. It depends only on the control records that
 * have been applied, and is therefore equal on all replicas at the same timestamp.
 */
@NullMarked
package dev.tidemark.commit.cluster;

import org.jspecify.annotations.NullMarked;
