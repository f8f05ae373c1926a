/**
 * The operators of a dataflow.
 *
 * <p>A {@link dev.tidemark.dataflow.operator.Node} is compiled once per plan, and starts one {@link
 * dev.tidemark.dataflow.operator.Operator} per execution. Operators pull batches from their inputs. An operator tracks
 * either all of its rows or only the keys that a join above it has loaded, and reports changes for just those.
 *
 * <p>A <em>look-up</em> evaluates a subplan for some keys at one timestamp in a short-lived operator. Because stored
 * tables keep their recent history, look-ups replace the state of a join once that state grows large.
 *
 * <p>Evaluation errors flow as {@link dev.tidemark.dataflow.operator.ErrorRows}.
 */
@NullMarked
package dev.tidemark.dataflow.operator;

import org.jspecify.annotations.NullMarked;
