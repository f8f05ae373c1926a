/**
 * The worker role: partition replicas that follow the log and answer reads. {@link dev.tidemark.worker.Worker} assembles
 * {@code replication} (following and recovery), {@code read}, {@code partition}, {@code table} and {@code store}, each of
 * which depends only on those after it.
 */
@NullMarked
package dev.tidemark.worker;

import org.jspecify.annotations.NullMarked;
