/**
 * The relational algebra between the binder and the optimizer.
 *
 * <p>Here the index of a column is an <em>id</em> that is unique in the statement, and not a position. An expression therefore stays valid
 * when it moves through the tree, and a correlated reference is just a column that no input defines.
 */
@NullMarked
package dev.tidemark.sql.logical;

import org.jspecify.annotations.NullMarked;
