/**
 * The messages that gateways send to the sequencer and to workers.
 *
 * <p>A message is immutable, because a call within one node passes it by reference. Its encoding must stay readable by the adjacent
 * release; see docs/compatibility.md.
 *
 * <ul>
 * <li>A commit request holds its changes in the encoding of the log, so the sequencer decodes no row of a request without a conflict.
 * <li>Calls to workers are stateless, so any replica of a partition can continue a read.
 * </ul>
 */
@NullMarked
package dev.tidemark.commit.protocol;

import org.jspecify.annotations.NullMarked;
