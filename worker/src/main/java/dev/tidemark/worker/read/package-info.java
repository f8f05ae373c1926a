/**
 * Serves {@link dev.tidemark.commit.protocol.WorkerProtocol}. Requests are stateless: each waits for its timestamp,
 * chooses a keyspace and key ranges, and fills one bounded page, whose token names the next key.
 */
@NullMarked
package dev.tidemark.worker.read;

import org.jspecify.annotations.NullMarked;
