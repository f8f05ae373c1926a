/**
 * How one partition of a table maps to keyspaces: its rows, its change history, its indexes and its accumulations.
 *
 * <p>The apply thread changes a table, and any thread reads it. Indexes and accumulations are derived from the rows. At a timestamp that
 * one does not cover, a read scans the rows instead and gets the same result.
 */
@NullMarked
package dev.tidemark.worker.table;

import org.jspecify.annotations.NullMarked;
