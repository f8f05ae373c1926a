package dev.tidemark.server.config;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import dev.tidemark.server.support.AtomicFiles;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text values of settings, with conversions whose errors name the setting and what it expects. Not thread-safe. */
public final class Settings {
    private static final int MAX_PORT = 65_535;
    private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

    private final Map<NodeSetting, String> values = new EnumMap<>(NodeSetting.class);

    /** For the values that come from a file, the directory to which a path in them is relative. */
    private final Map<NodeSetting, Path> baseDirectories = new EnumMap<>(NodeSetting.class);

    /** Reads a UTF-8 file in the Java properties format. */
    public static Settings load(Path file) {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        } catch (IOException | IllegalArgumentException failure) {
            throw new OperatorException("cannot read the configuration file %s: %s", file, failure);
        }
        Settings settings = new Settings();
        properties
                .stringPropertyNames()
                .forEach(key -> settings.set(NodeSetting.parseKey(key), properties.getProperty(key)));
        settings.values.keySet().forEach(setting -> settings.baseDirectories.put(setting, file.resolveSibling(".")));
        return settings;
    }

    public void save(Path file) throws IOException {
        Properties properties = new Properties();
        values.forEach((setting, value) -> properties.setProperty(setting.getKey(), value));
        StringWriter text = new StringWriter();
        properties.store(text, null);
        AtomicFiles.write(file, text.toString());
    }

    /** Sets {@code setting} to the text of {@code value}, or of its elements if it is a collection. */
    public Settings set(NodeSetting setting, Object value) {
        baseDirectories.remove(setting);
        values.put(
                setting,
                value instanceof Collection<?> elements
                        ? elements.stream().map(String::valueOf).collect(Collectors.joining(","))
                        : value.toString().strip());
        return this;
    }

    String getText(NodeSetting setting) {
        String text = values.getOrDefault(setting, "");
        String defaultValue = setting.getDefaultValue();
        if (!text.isEmpty()) {
            return text;
        }
        if (defaultValue == null) {
            throw new OperatorException(
                    "setting '%s' is missing; set it to %s", setting.getKey(), setting.getDescription());
        }
        return defaultValue;
    }

    int getNumber(NodeSetting setting, int minimum, int maximum) {
        Integer number = Ints.tryParse(getText(setting));
        if (number == null || number < minimum || number > maximum) {
            throw createError(setting, "is not an integer from %d to %d".formatted(minimum, maximum));
        }
        return number;
    }

    int getPort(NodeSetting setting) {
        return getNumber(setting, 1, MAX_PORT);
    }

    Duration getSeconds(NodeSetting setting) {
        return Duration.ofSeconds(getNumber(setting, 1, Integer.MAX_VALUE));
    }

    @Nullable
    Path findPath(NodeSetting setting) {
        String text = getText(setting);
        return text.isEmpty()
                ? null
                : baseDirectories
                        .getOrDefault(setting, Path.of(""))
                        .resolve(text)
                        .toAbsolutePath()
                        .normalize();
    }

    /** Converts each element with {@code parser}, which throws {@link IllegalArgumentException} to reject one. */
    <T> List<T> getList(NodeSetting setting, Function<String, T> parser) {
        List<T> elements = new ArrayList<>();
        for (String text : LIST_SPLITTER.split(getText(setting))) {
            T element;
            try {
                element = parser.apply(text);
            } catch (IllegalArgumentException invalid) {
                throw createError(setting, "has the invalid element '" + text + "'");
            }
            if (elements.contains(element)) {
                throw createError(setting, "repeats '" + text + "'");
            }
            elements.add(element);
        }
        if (elements.isEmpty() && !"".equals(setting.getDefaultValue())) {
            throw createError(setting, "has no elements");
        }
        return List.copyOf(elements);
    }

    OperatorException createError(NodeSetting setting, String problem) {
        return new OperatorException(
                "setting '%s' = '%s' %s; set it to %s",
                setting.getKey(), getText(setting), problem, setting.getDescription());
    }

    static NodeAddress parseAddress(String text) {
        HostAndPort parsed = HostAndPort.fromString(text);
        Preconditions.checkArgument(parsed.hasPort() && !parsed.getHost().isEmpty());
        return new NodeAddress(parsed.getHost(), parsed.getPort());
    }

    static Map.Entry<NodeAddress, NodeAddress> parseRoute(String text) {
        List<String> ends = Splitter.on('=').trimResults().splitToList(text);
        Preconditions.checkArgument(ends.size() == 2);
        return Map.entry(parseAddress(ends.getFirst()), parseAddress(ends.getLast()));
    }
}
