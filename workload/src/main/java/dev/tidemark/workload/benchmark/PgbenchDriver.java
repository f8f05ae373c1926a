package dev.tidemark.workload.benchmark;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.cluster.Subprocess;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.TaskGroup;
import dev.tidemark.workload.load.ZipfKeys;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Runs a trial with one pgbench process per host. Each writes a per-transaction log, from which the warm-up is
 * excluded and the percentiles are computed.
 */
record PgbenchDriver(Path pgbench, ClusterUrl url, Dialect dialect, Trial trial) {
    private static final int SESSIONS_PER_THREAD = 64;

    /** A line of the log has the client, the transaction number, the latency in microseconds, and more. */
    private static final Pattern LOG_LINE =
            Pattern.compile("\\d+ \\d+ (?<latency>\\d+) \\d+ (?<seconds>\\d+) (?<micros>\\d+).*");

    Trial.Measurement measureTrial() throws SQLException, IOException {
        Path directory = Files.createTempDirectory("tidemark-pgbench");
        try {
            Path script = Files.writeString(directory.resolve("script.sql"), formatScript());
            long startMicros =
                    ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plus(trial.warmup()));
            int processCount = Math.min(url.jdbcUrls().size(), trial.sessionCount());
            TaskGroup processes = new TaskGroup();
            for (int index = 0; index < processCount; index++) {
                int hostIndex = index;
                processes.startTask(() ->
                        runProcess(script, hostIndex, Math.ceilDiv(trial.sessionCount() - hostIndex, processCount)));
            }
            processes.awaitTasks();
            return readLogs(directory, startMicros);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Runs {@code pgbench} against one host of {@code url}, in atomic mode if {@code isAtomic}, and returns its output. */
    static String runPgbench(Path pgbench, ClusterUrl url, int hostIndex, boolean isAtomic, List<String> arguments)
            throws IOException {
        Map<String, String> environment = new HashMap<>();
        url.credentials().forEach((name, value) -> environment.put("PG" + name.toUpperCase(Locale.ROOT), value));
        if (isAtomic) {
            environment.put("PGOPTIONS", "-c tidemark.pipeline_mode=atomic");
        }
        List<String> command = new ArrayList<>(List.of(pgbench.toString()));
        command.addAll(arguments);
        command.add(url.jdbcUrls().get(hostIndex).substring("jdbc:".length()));
        return Subprocess.runCommand(command, environment);
    }

    /** Returns the threads of the process that runs {@code sessionCount} sessions against one host of {@code url}. */
    static int chooseThreadCount(ClusterUrl url, int sessionCount) {
        return Math.min(
                sessionCount, Math.max(Math.ceilDiv(4, url.jdbcUrls().size()), sessionCount / SESSIONS_PER_THREAD));
    }

    private void runProcess(Path script, int hostIndex, int sessionCount) throws IOException {
        runPgbench(
                pgbench,
                url,
                hostIndex,
                dialect == Dialect.TIDEMARK && trial.benchmark() == Microbenchmark.ATOMIC_BATCH,
                List.of(
                        "--no-vacuum",
                        "--file=" + script,
                        "--protocol=" + (trial.client() == ClientKind.PGBENCH_PREPARED ? "prepared" : "simple"),
                        "--client=" + sessionCount,
                        "--jobs=" + chooseThreadCount(url, sessionCount),
                        "--time=" + trial.warmup().plus(trial.duration()).toSeconds(),
                        "--random-seed=" + (Math.abs(trial.seed()) * 1000 + hostIndex),
                        "--define=sequence=0",
                        "--define=first_session=" + hostIndex * trial.sessionCount(),
                        "--log",
                        "--log-prefix=" + script.resolveSibling("log" + hostIndex)));
    }

    private String formatScript() {
        Microbenchmark benchmark = trial.benchmark();
        StringBuilder script = new StringBuilder("\\set sequence :sequence + " + benchmark.statementCount + "\n");
        List<String> statements = new ArrayList<>();
        for (int index = 0; index < benchmark.statementCount; index++) {
            String statement = benchmark.getStatementText(trial.counterTable());
            for (Parameter parameter : benchmark.parameters) {
                String variable = parameter.name() + index;
                script.append("\\set ")
                        .append(variable)
                        .append(' ')
                        .append(formatExpression(parameter, index))
                        .append('\n');
                statement = statement.replaceFirst("\\?", ":" + variable);
            }
            statements.add(statement);
        }
        if (statements.size() > 1 && trial.client() == ClientKind.PGBENCH_PREPARED) {
            return script + "\\startpipeline\n" + String.join(";\n", statements) + ";\n\\endpipeline\n";
        }
        return script + String.join("\\;\n", statements) + ";\n";
    }

    private String formatExpression(Parameter parameter, int statementIndex) {
        return switch (parameter) {
            case UNIFORM_KEY ->
                (long) statementIndex * trial.getKeyRangeSize() + " + random(1, " + trial.getKeyRangeSize() + ")";
            case ZIPF_KEY -> ZipfKeys.formatPgbenchExpression(trial.rowCount());
            case HOT_KEY -> "1";
            case SEQUENCE ->
                "(:first_session + :client_id) * " + Parameter.SEQUENCE_STRIDE + " + :sequence + " + statementIndex;
            case DEPOT -> "random(1, " + Parameter.DEPOT_COUNT + ")";
        };
    }

    private Trial.Measurement readLogs(Path directory, long startMicros) throws IOException {
        long endMicros = startMicros + TimeUnit.MICROSECONDS.convert(trial.duration());
        Histogram latencies = new Histogram(2);
        LongAdder requestCount = new LongAdder();
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "log*")) {
            for (Path log : logs) {
                try (Stream<String> lines = Files.lines(log)) {
                    lines.map(LOG_LINE::matcher).filter(Matcher::matches).forEach(line -> {
                        requestCount.increment();
                        long completionMicros = TimeUnit.SECONDS.toMicros(Long.parseLong(line.group("seconds")))
                                + Long.parseLong(line.group("micros"));
                        if (completionMicros >= startMicros && completionMicros < endMicros) {
                            latencies.recordValue(Long.parseLong(line.group("latency")));
                        }
                    });
                }
            }
        }
        return new Trial.Measurement(
                requestCount.sum(),
                LatencySummary.summarize(latencies, trial.duration().toMillis() / 1e3));
    }
}
