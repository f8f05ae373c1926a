/** Binary encodings of records, derived from their declarations. They appear in the log and on disk, so changes must stay compatible. */
@NullMarked
package dev.tidemark.core.codec;

import org.jspecify.annotations.NullMarked;
