package dev.tidemark.workload.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.workload.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFaultsTest {
    @TempDir
    Path directory;

    @Test
    void refusesDirectoryThatHasContents() throws IOException {
        ClusterOptions options = new ClusterOptions();
        options.dataDirectory = directory;
        options.launcher = Path.of("/bin/false");
        Path file = Files.writeString(directory.resolve("data"), "kept");
        assertThatThrownBy(() -> new FaultyCluster(options, FaultKind.parseKinds("empty_disk")))
                .hasMessageContaining("is not empty");
        assertThat(file).hasContent("kept");
    }

    @Test
    void explainsRefusalsOnlyFromTheInjectionUntilShortlyAfterTheRecovery() {
        FullDiskPeriod period = new FullDiskPeriod();
        period.recordInjection(FaultKind.KILL);
        assertThat(period.explainsRefusal(5, true)).isFalse();
        period.recordInjection(FaultKind.FULL_DISK);
        assertThat(period.explainsRefusal(5, true)).isTrue();
        assertThat(period.explainsRefusal(5, false)).isFalse();
        period.recordInjection(FaultKind.FULL_CLUSTER);
        assertThat(period.explainsRefusal(5, false)).isTrue();
        period.recordRecovery(FaultKind.FULL_CLUSTER, 0);
        assertThat(period.explainsRefusal(5, false)).isTrue();
        assertThat(period.explainsRefusal(FullDiskPeriod.MAX_REPORT_DELAY.toNanos(), false))
                .isFalse();
    }

    @Test
    void corruptsFileContents() throws IOException {
        Path file = Files.writeString(directory.resolve("data"), "original");
        Path sibling = Files.writeString(directory.resolve("sibling"), "original");
        assertThat(DiskFaults.corruptFiles(directory, true, new SplittableRandom(1)))
                .hasSize(2);
        assertThat(List.of(Files.readAllBytes(file), Files.readAllBytes(sibling)))
                .doesNotContain("original".getBytes(StandardCharsets.UTF_8));
        assertThat(DiskFaults.corruptFiles(directory, false, new SplittableRandom(1)))
                .hasSize(1);
    }

    @Test
    void shiftsClockAndFailsSyncOfTargetProcess() throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/cc")), "the library needs a C compiler");
        SyscallFaults faults = new SyscallFaults(directory);
        Map<String, String> environment = faults.buildLibrary();

        Process date = startBlockedProcess(environment, "date +%s");
        faults.shiftClock(date.pid(), 100_000);
        assertThat(Long.parseLong(readOutput(date).strip()) - Instant.now().getEpochSecond())
                .isBetween(99_900L, 100_000L);

        Process target = startBlockedProcess(environment, "sync .");
        Process otherProcess = startBlockedProcess(environment, "sync .");
        faults.failSyncs(target.pid(), 5);
        assertThat(readOutput(target)).contains("Input/output error");
        assertThat(readOutput(otherProcess)).isEmpty();
    }

    /** Starts a process that runs {@code command} when its standard input is closed. */
    private Process startBlockedProcess(Map<String, String> environment, String command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "read line; LC_ALL=C exec " + command)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().putAll(environment);
        return builder.start();
    }

    private static String readOutput(Process process) throws IOException {
        process.getOutputStream().close();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
