/**
 * The files of one log replica: segments of entries, the snapshot, and the term and vote. Every file has a format
 * version and checksums. Nothing here depends on the Raft library.
 *
 * <p>One thread at a time modifies the entries, and any thread may read them.
 *
 * <ul>
 * <li>An append, a change of the term or vote, and the removal of a suffix are durable when their method returns.
 * <li>Recovery cuts off a torn last batch. An invalid entry before a later batch is corruption, which the rejoin gate is told about.
 * <li>An I/O error stops the process, because the state of the file is then unknown.
 * </ul>
 */
@NullMarked
package dev.tidemark.log.store;

import org.jspecify.annotations.NullMarked;
