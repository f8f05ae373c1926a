/**
 * Incremental operators. One {@link dev.tidemark.dataflow.Dataflow} serves a SELECT, a change set, a subscription or a
 * view: it computes its result at one timestamp and then moves to later ones by consuming only new updates.
 *
 * <p>One thread at a time uses a dataflow. After any sequence of steps, the sum of its updates equals the result of its plan at its current
 * timestamp.
 */
@NullMarked
package dev.tidemark.dataflow;

import org.jspecify.annotations.NullMarked;
