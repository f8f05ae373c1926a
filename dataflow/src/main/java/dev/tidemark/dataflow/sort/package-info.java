/**
 * Rows that may not fit in memory. Sorts, joins and aggregates all spill to a {@link dev.tidemark.dataflow.sort.SpillStore},
 * which keeps sorted <em>runs</em> of encoded entries in a temporary file.
 */
@NullMarked
package dev.tidemark.dataflow.sort;

import org.jspecify.annotations.NullMarked;
