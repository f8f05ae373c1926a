package dev.tidemark.server.local;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tidemark.server.support.OperatorException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command lines of child JVMs from the installation that {@code bin/tidemark} names in system properties. */
public final class Jvm {
    private Jvm() {}

    /** Returns the command that runs {@code tidemark node}. Later options override earlier ones. */
    static List<String> createNodeCommand(Path optionsFile, Path configFile) {
        List<String> command = new ArrayList<>(List.of(
                getExecutable(),
                "@" + Path.of(getProperty("tidemark.home"), "config", "node.jvm.options"),
                "@" + optionsFile));
        String aotCache = System.getProperty("tidemark.aot.cache");
        if (aotCache != null) {
            command.add("-XX:AOTCache=" + aotCache);
        }
        Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .split(System.getenv().getOrDefault("TIDEMARK_JAVA_OPTIONS", ""))
                .forEach(command::add);
        command.addAll(List.of(
                "-cp",
                getProperty("java.class.path"),
                "dev.tidemark.server.TidemarkCommand",
                "node",
                "--config",
                configFile.toString()));
        return command;
    }

    /** Returns the command that runs {@code bin/tidemark} with {@code arguments}. */
    public static List<String> createLauncherCommand(String... arguments) {
        return Stream.concat(
                        Stream.of(Path.of(getProperty("tidemark.home"), "bin", "tidemark")
                                .toString()),
                        Stream.of(arguments))
                .toList();
    }

    private static String getExecutable() {
        return Path.of(getProperty("java.home"), "bin", "java").toString();
    }

    private static String getProperty(String name) {
        String value = System.getProperty(name);
        if (value == null) {
            throw new OperatorException("the system property %s is not set; run bin/tidemark", name);
        }
        return value;
    }
}
