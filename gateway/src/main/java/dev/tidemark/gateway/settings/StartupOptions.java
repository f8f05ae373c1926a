package dev.tidemark.gateway.settings;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueFormats;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Extracts the settings of a start-up packet: its parameters, and the {@code -c name=value} switches in {@code options}. */
public final class StartupOptions {
    /** The prefix of protocol extensions, which are negotiated and are no settings. */
    public static final String EXTENSION_PREFIX = "_pq_.";

    private static final Set<String> CONNECTION_PARAMETERS = Set.of("user", "database", "options");

    private StartupOptions() {}

    /** Returns canonical values by lower-case name. */
    public static Map<String, String> parseSettings(Map<String, String> parameters) {
        Map<String, String> settings = new HashMap<>();
        Iterator<String> words =
                splitWords(parameters.getOrDefault("options", "")).iterator();
        while (words.hasNext()) {
            String word = words.next();
            String assignment = word.equals("-c") && words.hasNext() ? words.next() : word.replaceFirst("^(-c|--)", "");
            int separator = assignment.indexOf('=');
            if (separator <= 0 || !word.startsWith("-")) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "invalid start-up option \"" + word + "\": expected -c name=value");
            }
            addSetting(
                    settings,
                    assignment.substring(0, separator).replace('-', '_'),
                    assignment.substring(separator + 1));
        }
        parameters.forEach((name, value) -> {
            if (name.equals("replication")) {
                if (value.equals("database")) {
                    settings.put(Setting.REPLICATION.getKey(), "on");
                } else if (ValueFormats.parseBoolean(value)) {
                    throw SqlException.createUnsupported("physical replication");
                }
            } else if (!CONNECTION_PARAMETERS.contains(name) && !name.startsWith(EXTENSION_PREFIX)) {
                addSetting(settings, name, value);
            }
        });
        return settings;
    }

    private static void addSetting(Map<String, String> settings, String name, String value) {
        String key = name.toLowerCase(Locale.ROOT);
        Setting.checkSessionScope(key);
        settings.put(key, Setting.parseDefault(key, value));
    }

    /** Splits at white space. A backslash makes the next character literal. */
    private static List<String> splitWords(String text) {
        List<String> words = new ArrayList<>();
        StringBuilder word = new StringBuilder();
        boolean escaped = false;
        for (char character : text.toCharArray()) {
            if (!escaped && Character.isWhitespace(character)) {
                words.add(word.toString());
                word.setLength(0);
            } else if (escaped || character != '\\') {
                word.append(character);
            }
            escaped = !escaped && character == '\\';
        }
        words.add(word.toString());
        words.removeIf(String::isEmpty);
        return words;
    }
}
