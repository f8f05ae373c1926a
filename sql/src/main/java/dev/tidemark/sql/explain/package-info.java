/** Renders plans and expressions as text for people. */
@NullMarked
package dev.tidemark.sql.explain;

import org.jspecify.annotations.NullMarked;
