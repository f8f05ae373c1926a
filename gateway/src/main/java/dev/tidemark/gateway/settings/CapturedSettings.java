package dev.tidemark.gateway.settings;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every setting of a session at one moment, by lower-case name. It is immutable, and copies nothing when it is created. */
final class CapturedSettings extends AbstractMap<String, String> {
    private final SettingValues values;
    private final Set<String> applicationNames;
    private final String requestId;
    private final long commitTimestamp;
    private final long readTimestamp;

    /** Those of {@code applicationNames} that {@code values} lacks are empty strings. */
    CapturedSettings(
            SettingValues values,
            Set<String> applicationNames,
            String requestId,
            long commitTimestamp,
            long readTimestamp) {
        this.values = values;
        this.applicationNames = applicationNames;
        this.requestId = requestId;
        this.commitTimestamp = commitTimestamp;
        this.readTimestamp = readTimestamp;
    }

    @Override
    public @Nullable String get(Object key) {
        return switch (Setting.findSetting((String) key)) {
            case null -> values.assigned().getOrDefault(key, applicationNames.contains(key) ? "" : null);
            case TIME_ZONE -> values.zoneName();
            case REQUEST_ID -> requestId;
            case COMMIT_TIMESTAMP -> commitTimestamp == 0 ? "" : Long.toString(commitTimestamp);
            case READ_TIMESTAMP -> readTimestamp == 0 ? "" : Long.toString(readTimestamp);
            case Setting setting -> values.getValue(setting);
        };
    }

    /** Returns the entries sorted by name. */
    @Override
    public Set<Entry<String, String>> entrySet() {
        Map<String, String> entries = new TreeMap<>(values.assigned());
        applicationNames.forEach(name -> entries.putIfAbsent(name, ""));
        for (Setting setting : Setting.values()) {
            entries.put(setting.getKey(), Objects.requireNonNull(get(setting.getKey())));
        }
        return Collections.unmodifiableSet(entries.entrySet());
    }
}
