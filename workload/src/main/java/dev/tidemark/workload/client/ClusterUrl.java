package dev.tidemark.workload.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A connection URL split into one JDBC URL per host, so that the caller controls how sessions are distributed.
 *
 * @param jdbcUrls one single-host URL per host, in the order given
 * @param credentials the user and password from the authority part, if any
 */
public record ClusterUrl(List<String> jdbcUrls, Map<String, String> credentials) {
    private static final Pattern SYNTAX =
            Pattern.compile("(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:@/?]+)(?::(?<password>[^@/?]*))?@)?"
                    + "(?<hosts>[^/?@,]+(?:,[^/?@,]+)*)(?<suffix>/[^/].*)");

    /** Parses {@code jdbc:postgresql://h1:p1,h2:p2/db?user=u} or {@code postgresql://u:password@h1:p1/db}. */
    public static ClusterUrl parse(String url) {
        Matcher matcher = SYNTAX.matcher(url);
        checkArgument(
                matcher.matches(),
                "expected a URL of the form [jdbc:]postgresql://[USER@]HOST:PORT[,HOST:PORT...]/DATABASE[?OPTIONS]");
        Map<String, String> credentials = new HashMap<>();
        for (String name : List.of("user", "password")) {
            String value = matcher.group(name);
            if (value != null) {
                // In the authority part '+' is a literal character, which form decoding would turn into a space.
                credentials.put(name, URLDecoder.decode(value.replace("+", "%2B"), StandardCharsets.UTF_8));
            }
        }
        List<String> jdbcUrls = Splitter.on(',')
                .splitToStream(matcher.group("hosts"))
                .map(host -> "jdbc:postgresql://" + host + matcher.group("suffix"))
                .toList();
        return new ClusterUrl(jdbcUrls, Map.copyOf(credentials));
    }

    /** Omits the URLs and credentials, which can contain a password. */
    @Override
    public String toString() {
        return "ClusterUrl[" + jdbcUrls.size() + " hosts]";
    }
}
