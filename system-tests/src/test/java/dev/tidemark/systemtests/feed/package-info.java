/** Replication slots and the logical replication protocol on real clusters. */
@NullMarked
package dev.tidemark.systemtests.feed;

import org.jspecify.annotations.NullMarked;
