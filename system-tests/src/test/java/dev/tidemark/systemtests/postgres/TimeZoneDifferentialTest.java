package dev.tidemark.systemtests.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.TimeZones;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the abbreviations of all time zones with PostgreSQL's, in both directions. */
class TimeZoneDifferentialTest {
    private static final String DESCRIBE_FUNCTION = """
            CREATE FUNCTION describe_instant(zone text, instant timestamptz, OUT abbreviation text, OUT offset_seconds int)
            LANGUAGE plpgsql AS $$ BEGIN
              PERFORM set_config('timezone', zone, true);
              abbreviation := to_char(instant, 'TZ');
              offset_seconds := extract(timezone FROM instant);
            END $$""";

    /** The years end before those in which two releases of the IANA database may predict different rules. */
    private static final String SAMPLE_QUERY = """
            SELECT name, extract(epoch FROM instant)::bigint, abbreviation, offset_seconds
            FROM (SELECT name FROM pg_timezone_names WHERE name <> 'Factory' AND name NOT LIKE '%localtime'
                  UNION ALL SELECT unnest('{5,-3.5,0,FOO5,utc+3,<+03>-3,<ab>3,+05:30,europe/berlin}'::text[])) zones,
                 generate_series(timestamptz '1880-01-15 12:00Z', '2026-01-01Z', '6 months') instant,
                 describe_instant(name, instant)""";

    @Test
    void abbreviationsAgreeInEveryZone() throws SQLException {
        List<String> differences = new ArrayList<>();
        int sampleCount = 0;
        int comparedCount = 0;
        try (Connection connection =
                        DriverManager.getConnection(PostgresServer.getShared().createDatabase());
                Statement statement = connection.createStatement()) {
            statement.execute(DESCRIBE_FUNCTION);
            ResultSet samples = statement.executeQuery(SAMPLE_QUERY);
            while (samples.next()) {
                sampleCount++;
                String name = samples.getString(1);
                ZoneId zone = TimeZones.getZone(name);
                long instant = samples.getLong(2) * DateTimes.MICROS_PER_SECOND;
                String expected = samples.getString(3);
                int offsetSeconds = samples.getInt(4);
                // The offsets are the Java runtime's data, which may be of another release than PostgreSQL's.
                if (DateTimes.getOffsetSeconds(instant, zone) != offsetSeconds) {
                    continue;
                }
                comparedCount++;
                String actual = TimeZones.getAbbreviation(name, instant);
                if (!actual.equals(expected)) {
                    differences.add("%s at %d: expected %s but was %s".formatted(name, instant, expected, actual));
                } else if (name.contains("/") && expected.matches("[A-Z]+")) {
                    long local = DateTimes.toLocal(instant, zone);
                    if (DateTimes.toInstant(local, TimeZones.getNamedZone(expected, local, zone)) != instant) {
                        differences.add("%s at %d: %s is read with another offset".formatted(name, instant, expected));
                    }
                }
            }
        }
        assertThat(differences).isEmpty();
        assertThat(comparedCount).isGreaterThan(sampleCount * 9 / 10);
    }
}
