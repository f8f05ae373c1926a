/** The replicated state of the cluster: catalog, topology, retention and open stages. */
@NullMarked
package dev.tidemark.commit.cluster;

import org.jspecify.annotations.NullMarked;
