/** The syntax tree: statements as they were written, before any name is resolved. A {@code position} is the 1-based character offset that errors report. */
@NullMarked
package dev.tidemark.sql.syntax;

import org.jspecify.annotations.NullMarked;
