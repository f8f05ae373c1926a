/**
 * Event loops that also run virtual threads.
 *
 * <p>Waking a thread on another processor costs more than evaluating a small statement. A {@link
 * dev.tidemark.transport.loop.CarrierLoop} therefore runs its sockets and the sessions that use them on one platform
 * thread, the <em>carrier</em>. A session still has blocking code: when it waits, the carrier runs the next virtual thread.
 * A <em>slice</em> is the time from one such switch to the next. Long slices move to other threads, which the operating
 * system preempts. See journal/session-threads.md.
 */
@NullMarked
package dev.tidemark.transport.loop;

import org.jspecify.annotations.NullMarked;
