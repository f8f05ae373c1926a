/** Sorting of results that may not fit in memory. */
@NullMarked
package dev.tidemark.dataflow.sort;

import org.jspecify.annotations.NullMarked;
