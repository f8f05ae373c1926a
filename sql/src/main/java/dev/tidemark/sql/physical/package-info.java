/**
 * Chooses the operators that execute a plan. {@link dev.tidemark.sql.physical.PhysicalPlan} is what the dataflow runs and EXPLAIN prints.
 *
 * <p>Plans are stored in the catalog and sent between nodes; physical plans are derived from them wherever they run, and never stored.
 * An operator is <em>loaded</em> either whole or by the values of its <em>key columns</em>, as the second input of a join is.
 */
@NullMarked
package dev.tidemark.sql.physical;

import org.jspecify.annotations.NullMarked;
