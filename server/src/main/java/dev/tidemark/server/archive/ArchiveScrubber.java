package dev.tidemark.server.archive;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the archive's objects again, a bounded number at a time, to find those that were damaged or deleted. Any thread may call any method. */
final class ArchiveScrubber {
    static final int MAX_STEP_OBJECT_COUNT = 64;
    private static final long MAX_STEP_BYTES = 16 << 20;

    private final ObjectStore store;
    private final DamageMarkers markers;

    /** The keys that the current pass has yet to read. A name starts with a timestamp, so the newest are first. */
    private final NavigableSet<String> pendingKeys =
            new TreeSet<>(Comparator.comparing((String key) -> key.substring(key.lastIndexOf('/')))
                    .reversed());

    private Set<String> listedKeys = Set.of();

    ArchiveScrubber(ObjectStore store, DamageMarkers markers) {
        this.store = store;
        this.markers = markers;
    }

    /** Adds the new objects to the current pass, or starts the next pass with all {@code keys}. */
    synchronized void recordKeys(Set<String> keys) {
        pendingKeys.retainAll(keys);
        pendingKeys.addAll(pendingKeys.isEmpty() ? keys : Sets.difference(keys, listedKeys));
        listedKeys = keys;
    }

    /** Returns whether the archive must be listed again, because an object is unusable or the pass has ended. */
    boolean readNextObjects() throws IOException {
        boolean hasLoss = false;
        long byteCount = 0;
        for (int count = 0; count < MAX_STEP_OBJECT_COUNT && byteCount < MAX_STEP_BYTES; count++) {
            String key = pollKey();
            if (key == null) {
                return true;
            }
            try {
                byteCount += ArchiveFormat.verifyObject(store, key);
            } catch (DamagedArchiveException damage) {
                markers.recordDamage(damage);
                hasLoss = true;
            } catch (IOException failure) {
                if (store.hasObject(key)) {
                    throw failure;
                }
                hasLoss = true;
            }
        }
        return hasLoss || isPassComplete();
    }

    private synchronized @Nullable String pollKey() {
        return pendingKeys.pollFirst();
    }

    private synchronized boolean isPassComplete() {
        return pendingKeys.isEmpty();
    }
}
