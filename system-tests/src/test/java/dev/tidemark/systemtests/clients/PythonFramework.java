package dev.tidemark.systemtests.clients;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An application in a script that has the command line of {@code reroute.py}. */
record PythonFramework(String scriptName) implements Framework {
    @Override
    public String describeSchema(String url) throws Exception {
        return runScript(url, "describe");
    }

    @Override
    public String useFeatures(String url) throws Exception {
        return runScript(url, "features");
    }

    @Override
    public String runReroute(String url, int lastDock, @Nullable String concurrentSql) throws Exception {
        return runScript(url, "reroute", lastDock, concurrentSql).strip();
    }

    private String runScript(String url, @Nullable Object... arguments) throws Exception {
        return ClientPrograms.runProgram(
                "python3",
                Stream.concat(
                                Stream.of(ClientPrograms.RESOURCES.resolve(scriptName), ClientPrograms.toLibpqUrl(url)),
                                Stream.of(arguments).filter(Objects::nonNull))
                        .toArray());
    }
}
