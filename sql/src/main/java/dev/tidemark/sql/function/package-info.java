/** The built-in functions, operators and casts, and PostgreSQL's rules for choosing among them. {@link dev.tidemark.sql.function.Functions} resolves names, and {@link dev.tidemark.sql.function.ExpressionCompiler} makes the result executable. */
@NullMarked
package dev.tidemark.sql.function;

import org.jspecify.annotations.NullMarked;
