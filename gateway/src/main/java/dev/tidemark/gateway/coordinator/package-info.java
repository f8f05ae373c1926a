/** The statement coordinator: runs reads and optimistic writes against the workers and the sequencer. Its calls block. */
@NullMarked
package dev.tidemark.gateway.coordinator;

import org.jspecify.annotations.NullMarked;
