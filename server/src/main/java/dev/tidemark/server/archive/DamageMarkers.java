package dev.tidemark.server.archive;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records which objects of the log {@code logId} are damaged, so that every reader of the archive omits them. */
record DamageMarkers(ObjectStore store, String logId) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageMarkers.class);

    /** The directory and the name of the damaged object. */
    private static final Pattern NAME_SYNTAX = Pattern.compile("(log|parts|bases)-([\\p{XDigit}-]+)");

    void recordDamage(DamagedArchiveException damage) throws IOException {
        LOGGER.error("the archive cannot use an object: {}", damage.getMessage());
        ArchiveFormat.writeMarker(
                store,
                getDirectory() + damage.getKey().substring(logId.length() + 1).replace('/', '-'));
    }

    /** Reads each marked segment and part again, because an operator or a later write may have repaired it. */
    Set<String> listDamagedKeys() throws IOException {
        Set<String> keys = new HashSet<>();
        for (String key : readKeysByMarker().values()) {
            // The marker of a description stands for damage that the runs had before they were archived.
            if (store.hasObject(key) && (key.startsWith(logId + "/bases/") || !isIntact(key))) {
                keys.add(key);
            }
        }
        return keys;
    }

    void deleteObsoleteMarkers() throws IOException {
        for (Map.Entry<String, String> marker : readKeysByMarker().entrySet()) {
            if (!store.hasObject(marker.getValue())) {
                store.deleteObject(marker.getKey());
            }
        }
    }

    private Map<String, String> readKeysByMarker() throws IOException {
        Map<String, String> keysByMarker = new HashMap<>();
        for (String name : store.listNames(getDirectory(), "")) {
            Matcher matcher = NAME_SYNTAX.matcher(name);
            if (matcher.matches()) {
                keysByMarker.put(getDirectory() + name, logId + "/" + matcher.group(1) + "/" + matcher.group(2));
            }
        }
        return keysByMarker;
    }

    private boolean isIntact(String key) throws IOException {
        try {
            ArchiveFormat.verifyObject(store, key);
            return true;
        } catch (DamagedArchiveException _) {
            return false;
        }
    }

    private String getDirectory() {
        return logId + "/damaged/";
    }
}
