/** The entry point of planning, and the planned statements that a session executes. */
@NullMarked
package dev.tidemark.sql.statement;

import org.jspecify.annotations.NullMarked;
