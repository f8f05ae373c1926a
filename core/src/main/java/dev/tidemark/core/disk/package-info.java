/** The free space of a {@link dev.tidemark.core.disk.Volume}, and the watermarks that derive from its size. */
@NullMarked
package dev.tidemark.core.disk;

import org.jspecify.annotations.NullMarked;
