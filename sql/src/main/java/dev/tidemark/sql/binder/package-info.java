/** Resolves the names and types in a syntax tree, and builds the relation that computes it. */
@NullMarked
package dev.tidemark.sql.binder;

import org.jspecify.annotations.NullMarked;
