/** Turns SQL text into syntax trees, within the limits on nesting and size. */
@NullMarked
package dev.tidemark.sql.parser;

import org.jspecify.annotations.NullMarked;
