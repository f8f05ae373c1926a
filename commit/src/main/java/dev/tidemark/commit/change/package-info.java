/**
 * Change sets and read sets: what a transaction wants to write, and what that depends on, at one timestamp.
 *
 * <p>{@link dev.tidemark.commit.change.LiveTransaction} evaluates statements and moves them to later timestamps. A
 * gateway runs it against the workers, and the sequencer runs it against the rows that a request carries and its tail.
 *
 * <table>
 *   <caption>How a transaction catches up</caption>
 *   <tr><th>Size</th><th>Holds</th><th>Catch-up</th></tr>
 *   <tr><td>small</td><td>every row it read, in a working set</td><td>update those rows, evaluate again in memory</td></tr>
 *   <tr><td>large</td><td>live dataflows and a description of its reads</td><td>feed the new updates to the dataflows</td></tr>
 * </table>
 *
 * <p>A statement that is answered before the commit keeps a {@link dev.tidemark.commit.change.ReceivedResult}, which every later
 * evaluation must give again. A query that may be large is a {@link dev.tidemark.commit.change.StreamedQuery} instead.
 *
 * <p>One thread at a time uses a transaction and its parts. Compiled plans are immutable, and sessions share them.
 *
 * <ul>
 * <li>An evaluation reads all inputs and checks all new keys at one timestamp.
 * <li>The read set covers everything that the change set depends on, including absent keys and the inputs of views.
 * <li>Evaluation is repeatable on any node: the time, random values, identity values and the order of ties depend only on the statement and
 *     its rows.
 * <li>An error belongs to the row that caused it, and is retracted with that row.
 * </ul>
 */
@NullMarked
package dev.tidemark.commit.change;

import org.jspecify.annotations.NullMarked;
