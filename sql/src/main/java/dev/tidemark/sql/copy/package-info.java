/** The text, CSV and binary formats of COPY. Readers and writers are streaming, and each belongs to one thread at a time. */
@NullMarked
package dev.tidemark.sql.copy;

import org.jspecify.annotations.NullMarked;
