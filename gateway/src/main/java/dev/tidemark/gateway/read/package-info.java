/**
 * Reads tables and views from the workers at a timestamp, with hedging and paging, and shares changes and results among the readers of a gateway.
 *
 * <p>Any thread may use {@link dev.tidemark.gateway.read.WorkerClient} and its caches. A cursor has one reader at a time, which blocks in it.
 *
 * <ul>
 * <li>A read gives the same rows on every replica, so a scan can continue on another one.
 * <li>A cached result equals a read at the reader's own timestamp.
 * <li>The caller holds the history of its timestamp. Otherwise the read may fail with 72000.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.read;

import org.jspecify.annotations.NullMarked;
