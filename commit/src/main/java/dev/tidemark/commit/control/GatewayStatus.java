package dev.tidemark.commit.control;

import java.util.Set;

/**
 * What a gateway process needs the cluster to keep.
 *
 * @param stageIds the stages that it still uses
 * @param oldestReadTimestamp the oldest timestamp that it still reads at, or {@link Long#MAX_VALUE}
 */
public record GatewayStatus(Set<Long> stageIds, long oldestReadTimestamp) {}
