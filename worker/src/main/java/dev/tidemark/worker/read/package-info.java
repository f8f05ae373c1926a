/**
 * Serves {@link dev.tidemark.commit.protocol.WorkerProtocol}. Requests are stateless: each waits for its timestamp,
 * chooses a keyspace and key ranges, and fills one bounded page, whose token names the next key.
 *
 * <p>A small read runs on the thread that received it, or on the apply thread that released it. It moves to a pool once it takes long or
 * may wait for the disk. The rows of a read do not depend on its path or its replica.
 */
@NullMarked
package dev.tidemark.worker.read;

import org.jspecify.annotations.NullMarked;
