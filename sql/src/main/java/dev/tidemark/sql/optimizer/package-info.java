/**
 * Turns a relation into a plan: pushes predicates down, orders joins, chooses access paths and prunes columns.
 *
 * <p>It has no statistics. Every table counts as large, so its decisions depend on keys and indexes alone, and equal catalogs give equal plans.
 */
@NullMarked
package dev.tidemark.sql.optimizer;

import org.jspecify.annotations.NullMarked;
