/**
 * The {@code freight} workload: corrections, pipelines and reads of shipments under live ingest, and a sweep of holds.
 *
 * <p>{@link dev.tidemark.workload.freight.Dataset} makes row properties a function of the row id, so the expected row
 * count of nearly every statement is known without a replay. The trackers track what was sent and acknowledged, check
 * each response against it, and are compared with the tables after the run.
 */
@NullMarked
package dev.tidemark.workload.freight;

import org.jspecify.annotations.NullMarked;
