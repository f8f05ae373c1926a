/** The commit protocol on real clusters: progress of large statements, exactness under contention, and durability. */
@NullMarked
package dev.tidemark.systemtests.commit;

import org.jspecify.annotations.NullMarked;
