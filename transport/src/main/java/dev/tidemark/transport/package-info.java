/**
 * Request and response RPC between nodes. An {@link dev.tidemark.transport.Endpoint} names one kind of call; its
 * messages are records whose codecs are derived from their declarations.
 */
@NullMarked
package dev.tidemark.transport;

import org.jspecify.annotations.NullMarked;
