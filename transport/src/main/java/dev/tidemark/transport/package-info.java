/**
 * Request and response RPC between nodes. An {@link dev.tidemark.transport.Endpoint} names one kind of call; its
 * messages are records whose codecs are derived from their declarations.
 *
 * <p>Any thread may send. Handlers and the continuations of calls run on I/O threads, and must not block.
 *
 * <ul>
 * <li>A call is sent once. If it fails without a response, its handler may or may not have run.
 * <li>Each {@link dev.tidemark.transport.Lane} has its own connections, so large messages do not delay small ones.
 * <li>Requests from one thread to one peer on one lane arrive in order, unless the connection is lost between them.
 * </ul>
 */
@NullMarked
package dev.tidemark.transport;

import org.jspecify.annotations.NullMarked;
