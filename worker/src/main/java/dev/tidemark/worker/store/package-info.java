/**
 * A multi-version, log-structured merge tree over memory-mapped files.
 *
 * <p>A <em>keyspace</em> maps (key, timestamp) to a value or a tombstone. It is a list of <em>layers</em> that cover
 * disjoint time ranges, newest first: a <em>memtable</em> for recent writes, immutable sorted <em>runs</em>, and
 * <em>delta layers</em>, which are runs that were written without a timestamp and became visible by being given one.
 * Compaction merges adjacent layers and drops the versions that no retained timestamp can see.
 *
 * <p>The apply thread writes a keyspace in timestamp order, background tasks replace its immutable layers, and any thread reads it. A
 * reader holds a {@code RunDirectory.Pin}, which keeps its runs mapped.
 */
@NullMarked
package dev.tidemark.worker.store;

import org.jspecify.annotations.NullMarked;
