/** The built-in functions, operators and casts, and PostgreSQL's rules for choosing among them. {@link dev.tidemark.sql.function.Functions} is the entry point. */
@NullMarked
package dev.tidemark.sql.function;

import org.jspecify.annotations.NullMarked;
