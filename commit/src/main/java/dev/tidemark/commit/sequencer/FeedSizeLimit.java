package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.StateLimits;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.FeedState.TableVersion;
import dev.tidemark.core.codec.Codec;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Compares successive feed states with {@link StateLimits#MAX_FEED_BYTES}, and encodes each of their versions only once. Not thread-safe. */
final class FeedSizeLimit {
    private static final Codec<TableVersion> CODEC = Codec.of(TableVersion.class);

    private IdentityHashMap<TableVersion, Long> byteCountsByVersion = new IdentityHashMap<>();

    boolean isExceeded(FeedState feed) {
        Map<TableVersion, Long> knownCounts = byteCountsByVersion;
        byteCountsByVersion = new IdentityHashMap<>(knownCounts.size());
        long totalBytes = 0;
        for (List<TableVersion> versions : feed.versionsByTableId().values()) {
            for (TableVersion version : versions) {
                long byteCount = knownCounts.get(version) instanceof Long knownCount
                        ? knownCount
                        : CODEC.measureBytes(version, StateLimits.MAX_FEED_BYTES);
                byteCountsByVersion.put(version, byteCount);
                totalBytes += byteCount;
                if (totalBytes > StateLimits.MAX_FEED_BYTES) {
                    return true;
                }
            }
        }
        return false;
    }
}
