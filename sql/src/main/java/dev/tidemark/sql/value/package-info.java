/** The text and binary formats of values, and the arithmetic that PostgreSQL defines on numerics, dates and times. All methods are thread-safe. */
@NullMarked
package dev.tidemark.sql.value;

import org.jspecify.annotations.NullMarked;
