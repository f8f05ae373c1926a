package dev.tidemark.sql.value;

import java.time.ZoneId;

/** Time zones. */
public final class TimeZones {
    private TimeZones() {}

    public static ZoneId getZone(String name) {
        return ZoneId.of(name);
    }
}
