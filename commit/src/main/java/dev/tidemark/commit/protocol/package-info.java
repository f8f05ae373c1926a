/** The messages that gateways send to the sequencer and to workers. */
@NullMarked
package dev.tidemark.commit.protocol;

import org.jspecify.annotations.NullMarked;
