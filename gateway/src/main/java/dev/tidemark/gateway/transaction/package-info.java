/**
 * Evaluates statements and commits them. All calls block, and one thread at a time uses an execution; any thread may read its progress.
 *
 * <table>
 * <caption>Classes, from the caller down</caption>
 * <tr><td>{@code DirectExecution}<td>one query, or one commit of statements that have not been answered
 * <tr><td>{@code ClusterTransaction}<td>statements that are answered at a snapshot, with {@code LiveWrites} or {@code ReplayedWrites}
 * <tr><td>{@code PipelineCommit}, {@code CatalogCommit}<td>divide a commit into rounds, and start them over after DDL
 * <tr><td>{@code CommitRound}<td>sends one commit request, and catches up after each mismatch
 * <tr><td>{@code StepEvaluator}<td>evaluates a {@code StepList} at one timestamp, and moves it to later ones
 * </table>
 *
 * <ul>
 * <li>The answered steps precede the pending ones. Each keeps its result at every later timestamp, or the commit fails with 40001.
 * <li>An attempt reads all inputs, keys and outcomes at one timestamp.
 * <li>An attempt without a response is stopped and looked up before another is sent.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.transaction;

import org.jspecify.annotations.NullMarked;
