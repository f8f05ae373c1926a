/**
 * The PostgreSQL wire protocol, version 3.0. A Netty event loop only moves bytes; the session's virtual thread decodes
 * and encodes them, and blocks when there is no input or the client does not read.
 */
@NullMarked
package dev.tidemark.gateway.wire;

import org.jspecify.annotations.NullMarked;
