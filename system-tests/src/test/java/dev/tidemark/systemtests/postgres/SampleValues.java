package dev.tidemark.systemtests.postgres;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Generates the text of values: half from a list of boundary cases, and half at random. */
final class SampleValues {
    /** Each line has a sample kind and its cases, separated by vertical bars. */
    private static final Map<String, String> BOUNDARY_CASES =
            Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator(" => ").split("""
            bool => t|f|YES| off |1
            int2 => 0|1|-1|2|7|32767|-32768
            int4 => 0|1|-1|2|3|-3|10|31|2147483647|-2147483648|0x1F|1_000| 12 |+5
            int8 => 0|1|-1|2|64|2147483648|9223372036854775807|-9223372036854775808|-0b101|0o17
            numeric => 0|0.00|1|-1|0.5|-2.5|1.50|10|9999.9999|10000|0.0001|1e20|1e-20|99999999999999999999.5|1.05|.95|1.000000000000000000000000000000000004|7e-3000|2.|1_0.0_1
            float4 => 0|-0|1|0.1|2.5|-3.5|123456|1234567|1e-4|1e-5|3.4e38|1e-45|16777216|NaN|Infinity|-inf
            float8 => 0|-0|1|-1|0.1|0.5|2.5|-3.5|1e14|1e15|1e-4|1e-5|1e23|1.7e308|5e-324|9223372036854775807|NaN|Infinity|-inf
            text => |a|ab|abc| a b |Hello, World|a,b,,c|,|é|ÄÖü ß|😀x|it's|back\\slash|"q"|NULL|12|-1.5|t|select|a<LF>b|{1,2}
            varchar => |a|abc|abc  |12
            bpchar => |a|abc|12
            bytea => |\\x|\\x00ff10|abc|a\\\\b\\001|\\xDE AD
            uuid => a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{00000000000000000000000000000001}|FFFF-FFFF-FFFF-FFFF-FFFF-FFFF-FFFF-FFFF
            date => 2024-02-29|2023-01-31|2000-01-01|1969-12-31|0001-01-01|0044-03-15 BC|12000-06-01|2024-03-10|2021-01-03|infinity|-infinity|epoch|January 8, 1999|1/8/99|19990108|8-Jan-1999|2020-01-01 +00|2024/3/5
            time => 00:00|24:00:00|23:59:59.999999|4:05 PM|12:00 am|040506|10:00:00+02|01:02:03.1234567
            timestamp => 2024-03-10 02:30|2024-11-03 01:30|2024-01-31T23:59:59.999999|1969-12-31 23:59:59.5|0044-03-15 12:00 BC|2000-01-01|2024-02-29 24:00|2020-01-01 10:00+05|infinity|-infinity|Fri, 8 Jan 1999 4:05:06 PM
            timestamptz => 2024-03-10 02:30|2024-11-03 01:30|2024-11-03 05:30:00Z|2024-11-03 06:30:00+00|2024-03-09 12:00:00-05:30|1880-01-01 00:00 UTC|2020-06-01 12:00 Europe/Berlin|2020-06-01 12:00 PST|2020-06-01T12:00:00.000+0130|0044-03-15 12:00+00 BC|infinity|-infinity
            interval => 0|1 day|24 hours|1 mon|-1 mon +3 days|1 year 2 months -3 days 04:05:06.7|1.5 years|1.75 months|2.5 weeks ago|@ 90 min|1-2 3 4:05|-00:00:01|P1Y2M3DT4H5M6.5S|PT36H|P2W|1d2h|100 ms|10:30.5|2147483647 days|3 centuries
            jsonb => null|true|1|1.0|1e2|"a"|"\\u00e9\\n\\ud83d\\ude00"|[]|{}|[1, "a", null]|[[1, 2], [3]]|{"a": 1}|{"bb": 1, "a": {"b": [1, 2, null], "c": null}, "bb": 2}|["a", "ab"]|[{"a": 1}]
            _int4 => {}|{1}|{1,2,3}|{ 3 , NULL, 1 }|{NULL}
            _text => {}|{a}|{a,b}|{a,b,0}|{0}|{a,b,-1}|{bb,NULL}|{"","NULL","a b",a\\,b, x y }
            _timestamptz => {}|{"2024-01-01 10:00",2024-07-01T00:00:00Z}
            count => 0|1|2|3|-1|-2|5|20
            unit => microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|dow|isodow|doy|isoyear|epoch|timezone|timezone_hour|DAYS|fortnight
            zone => UTC|europe/berlin|Asia/Kolkata|America/Los_Angeles|EST|CET|UTC+3|-05:30|+2|Mars/Olympus
            like => |%|_|a%|%b|%b%|a_c|_x|%a%b%|A%|\\%|a\\b%|%_%_|ä%
            regex => |a|^a|b$|.|,|a*|(a)(b)?|[a-c]+|\\s+|\\d+|\\w+|(l+)o|[[:upper:]]|a{2}|a.*?b|(|\\yb\\y
            digits => 999|000|FM999|9,999.99|FM9G999D00|0999.9|FM990.99|FM999.99|999999999999.999
            flags => |g|i|gi|z
            encoding => hex|base64|escape|rot13
            template => YYYY-MM-DD HH24:MI:SS.US|FMDay, FMDD Mon YY HH12:MI am|Month DY DDD D ID IW WW W Q|YYYY-MM-DD"T"HH24:MI:SS.MSOF|TZH:TZM BC
            """);
    /** The sample kinds that are not types. All but {@code count} are text. */
    private static final Set<String> TEXT_KINDS =
            Set.of("unit", "zone", "like", "regex", "flags", "encoding", "template", "digits");

    private final Random random;

    SampleValues(long seed) {
        random = new Random(seed);
    }

    static String getTypeName(String kind) {
        return kind.equals("count") ? "int4" : TEXT_KINDS.contains(kind) ? "text" : kind;
    }

    static List<String> getBoundaryCases(String kind) {
        return Splitter.on('|').splitToList(BOUNDARY_CASES.get(kind).replace("<LF>", "\n"));
    }

    @Nullable
    String generateText(String kind) {
        if (random.nextInt(25) == 0) {
            return null;
        }
        String text = random.nextBoolean() ? generateRandomText(kind) : null;
        List<String> cases = getBoundaryCases(kind);
        return text != null ? text : cases.get(random.nextInt(cases.size()));
    }

    /** Deletes, replaces or inserts one character. */
    String mutateText(String text) {
        int[] codePoints = text.codePoints().toArray();
        int start = random.nextInt(codePoints.length + 1);
        int end = Math.min(codePoints.length, start + random.nextInt(2));
        String alphabet = "019-+.e_ ,\"\\{}x";
        String inserted =
                random.nextBoolean() ? "" : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
        return new String(codePoints, 0, start) + inserted + new String(codePoints, end, codePoints.length - end);
    }

    /** Returns null for a kind that has only boundary cases. */
    @Nullable
    String generateRandomText(String kind) {
        return switch (kind) {
            case "int2" -> Long.toString(generateInteger(Short.SIZE));
            case "int4" -> Long.toString(generateInteger(Integer.SIZE));
            case "int8" -> Long.toString(generateInteger(Long.SIZE));
            case "numeric" ->
                BigDecimal.valueOf(generateInteger(Long.SIZE), random.nextInt(12))
                        .toPlainString();
            case "float4" -> Float.toString((float) (random.nextGaussian() * Math.pow(10, random.nextInt(-12, 20))));
            case "float8" -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-12, 25)));
            case "date" -> LocalDate.ofEpochDay(random.nextInt(-40_000, 40_000)).toString();
            case "timestamp", "timestamptz" ->
                Instant.ofEpochSecond(
                                random.nextLong(-2_000_000_000L, 4_000_000_000L), random.nextInt(1_000_000) * 1000L)
                        .toString();
            case "interval" ->
                generateInteger(10) + " mons " + generateInteger(10) + " days " + generateInteger(42) + " us";
            default -> null;
        };
    }

    /** Every magnitude is equally likely. */
    private long generateInteger(int bitCount) {
        return random.nextLong() >> (Long.SIZE - 1 - random.nextInt(bitCount));
    }
}
