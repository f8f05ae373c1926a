/**
 * The history checker. Sessions send random concurrent statements and record each transaction with its timestamp and
 * response as a {@link dev.tidemark.workload.history.HistoryEvent}. The checker replays the events one at a time, in
 * timestamp order, on SQLite, and compares every response. Replay runs concurrently with the load, behind the oldest
 * request in flight, so memory does not grow with the length of the history.
 */
@NullMarked
package dev.tidemark.workload.history;

import org.jspecify.annotations.NullMarked;
