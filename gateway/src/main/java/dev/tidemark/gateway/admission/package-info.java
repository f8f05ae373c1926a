/**
 * Overload protection. A request that finds no capacity is delayed for a bounded time and then refused with 53000.
 *
 * <p>Any thread may use the shared pools. An account belongs to one session, whose thread blocks while it waits for capacity.
 *
 * <ul>
 * <li>Each kind of work has its own pool, so large statements cannot take the capacity of statements by primary key.
 * <li>A refusal fails its statement before the commit, so that statement has written nothing.
 * </ul>
 */
@NullMarked
package dev.tidemark.gateway.admission;

import org.jspecify.annotations.NullMarked;
