/** Splits materialized views into additive parts, which are stored, and the plans that finish them. */
@NullMarked
package dev.tidemark.sql.view;

import org.jspecify.annotations.NullMarked;
