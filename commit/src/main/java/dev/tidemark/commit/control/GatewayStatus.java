package dev.tidemark.commit.control;

/**
 * What a gateway process needs the cluster to keep.
 *
 * @param instanceId identifies the process as the owner of its stages
 * @param oldestReadTimestamp the oldest timestamp that it still reads at, or {@link Long#MAX_VALUE}
 */
public record GatewayStatus(long instanceId, long oldestReadTimestamp) {}
