/**
 * The files of one log replica: segments of entries, the snapshot, and the term and vote. Every file has a format
 * version and checksums. Nothing here depends on the Raft library.
 */
@NullMarked
package dev.tidemark.log.store;

import org.jspecify.annotations.NullMarked;
