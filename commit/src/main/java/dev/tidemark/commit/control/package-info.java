/**
 * The cluster controller, which runs on the log leader and is off the commit path.
 *
 * <p>Every node sends it a {@link dev.tidemark.commit.control.Heartbeat}. From those it decides where partitions are
 * placed, which nodes replicate the log, how much history is kept and which stages are abandoned. Its decisions are
 * control records in the log, so it keeps no durable state and any leader can continue its work.
 */
@NullMarked
package dev.tidemark.commit.control;

import org.jspecify.annotations.NullMarked;
