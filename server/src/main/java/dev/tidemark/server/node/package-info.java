/** One node process: its data directory, the wiring of its roles, its heartbeats and its HTTP endpoint. */
@NullMarked
package dev.tidemark.server.node;

import org.jspecify.annotations.NullMarked;
