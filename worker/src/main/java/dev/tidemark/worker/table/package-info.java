/** How one partition of a table maps to keyspaces: its rows, its change history, its indexes and its accumulations. */
@NullMarked
package dev.tidemark.worker.table;

import org.jspecify.annotations.NullMarked;
