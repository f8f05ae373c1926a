/** Typed scalar expressions, and the context in which they are evaluated. Evaluation is repeatable: it depends on the row and the statement context alone. */
@NullMarked
package dev.tidemark.sql.expression;

import org.jspecify.annotations.NullMarked;
