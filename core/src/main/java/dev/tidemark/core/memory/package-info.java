/**
 * Accounting of heap memory. Work counts the rows that it holds in a {@link dev.tidemark.core.memory.MemoryContext}, and the
 * {@link dev.tidemark.core.memory.MemoryPool} of its role delays or refuses it when they do not fit. Sizes are estimates.
 */
@NullMarked
package dev.tidemark.core.memory;

import org.jspecify.annotations.NullMarked;
