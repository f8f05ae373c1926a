/**
 * Streams a change set that outgrows one commit request into the log, where it is invisible until its commit.
 *
 * <p>A {@link dev.tidemark.gateway.stage.Stage} belongs to the thread of its transaction. Any thread may use {@link dev.tidemark.gateway.stage.StageClient}.
 *
 * <ul>
 * <li>Appending a chunk is idempotent, and a chunk stays queued until the log has it.
 * <li>A commit counts all chunks of its stage, and the keys that they insert are checked at its timestamp.
 * <li>Every stage is committed or dropped: by its gateway, or by the cluster once no heartbeat lists it.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.stage;

import org.jspecify.annotations.NullMarked;
