/** How a dataflow describes and reads the rows of stored tables. */
@NullMarked
package dev.tidemark.dataflow.source;

import org.jspecify.annotations.NullMarked;
