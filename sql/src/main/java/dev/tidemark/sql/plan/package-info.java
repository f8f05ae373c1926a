/** Relational plans: what the planner produces and the dataflow executes. */
@NullMarked
package dev.tidemark.sql.plan;

import org.jspecify.annotations.NullMarked;
