/**
 * Values, rows, updates, errors and limits that every other module shares.
 *
 * <p>A <em>timestamp</em> is a {@code long} close to microseconds since the Unix epoch. The state <em>at</em> a
 * timestamp includes the transaction that committed at it. An <em>update</em> is a row with a signed multiplicity, its
 * <em>diff</em>; a table or view is the sum of its updates.
 */
@NullMarked
package dev.tidemark.core;

import org.jspecify.annotations.NullMarked;
