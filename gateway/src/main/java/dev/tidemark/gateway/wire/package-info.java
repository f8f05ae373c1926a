/**
 * The PostgreSQL wire protocol, version 3.0. A Netty event loop only moves bytes; the session's virtual thread decodes
 * and encodes them, and blocks when there is no input or the client does not read.
 *
 * <p>{@link dev.tidemark.gateway.wire.FrontendConnection} is the only state that the two share. Its buffers are bounded in both directions,
 * so a slow client blocks only its own session.
 */
@NullMarked
package dev.tidemark.gateway.wire;

import org.jspecify.annotations.NullMarked;
