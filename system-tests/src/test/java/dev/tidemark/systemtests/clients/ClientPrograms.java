package dev.tidemark.systemtests.clients;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs client programs. {@code bin/test} installs Python and {@code node_modules} under PostgreSQL's prefix. */
final class ClientPrograms {
    static final Path HOME = Path.of(System.getProperty("tidemark.home"));
    static final Path RESOURCES = HOME.resolve("system-tests/src/test/resources/clients");

    private ClientPrograms() {}

    /** Returns the libpq form of a JDBC URL with one host. */
    static String toLibpqUrl(String jdbcUrl) {
        return jdbcUrl.substring("jdbc:".length());
    }

    static String getLibpqUrl(TestCluster cluster) {
        return "postgresql://tidemark@127.0.0.1:" + cluster.getSqlPort(1) + "/tidemark";
    }

    /** Runs {@code program}, asserts that it succeeds, and returns its standard output. */
    static String runProgram(String program, Object... arguments) throws IOException, InterruptedException {
        Path prefix = PostgresServer.findProgram("initdb").getParent().getParent();
        Path executable = PostgresServer.findProgram(program);
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("NODE_PATH", prefix.resolve("node_modules").toString());
        builder.environment().put("PYTHONDONTWRITEBYTECODE", "1");
        return CommandResult.run(builder).getSuccessfulOutput();
    }

    /** Runs each of {@code commands} in psql, and stops at the first error. */
    static String runPsql(String url, String... commands) throws IOException, InterruptedException {
        return runProgram(
                "psql",
                Stream.concat(
                                Stream.of("--no-psqlrc", "--set=ON_ERROR_STOP=1", "--dbname=" + url),
                                Stream.of(commands).map(command -> "--command=" + command))
                        .toArray());
    }
}
