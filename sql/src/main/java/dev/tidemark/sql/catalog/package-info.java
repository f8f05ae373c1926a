/** The immutable catalog. It is stored in the log, so components may only be appended to its records. */
@NullMarked
package dev.tidemark.sql.catalog;

import org.jspecify.annotations.NullMarked;
