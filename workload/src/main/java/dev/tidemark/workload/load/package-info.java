/** Building blocks of the workloads: arrival schedules, key distributions, latency recording and violation reports. */
@NullMarked
package dev.tidemark.workload.load;

import org.jspecify.annotations.NullMarked;
