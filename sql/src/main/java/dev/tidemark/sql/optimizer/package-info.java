/**
 * Turns a relation into a plan: pushes predicates down, orders joins, chooses access paths and prunes columns.
 *
 * <p>A statement is first planned as if every table were large. That run also lists the {@link dev.tidemark.sql.plan.Probe}s
 * whose results could give a better plan. An execution evaluates them and plans again with these {@link Statistics}. Equal
 * catalogs and results give equal plans, and all plans of a statement give the same rows. Stored plans use no statistics.
 */
@NullMarked
package dev.tidemark.sql.optimizer;

import org.jspecify.annotations.NullMarked;
