/**
 * The sequencer, which gives every transaction its timestamp and does the last step of its catch-up.
 *
 * <p>{@link dev.tidemark.commit.sequencer.Sequencer} is a deterministic state machine without I/O or threads. {@link
 * dev.tidemark.commit.sequencer.SequencerService} runs it on the log leader.
 */
@NullMarked
package dev.tidemark.commit.sequencer;

import org.jspecify.annotations.NullMarked;
