package dev.tidemark.workload.fault;

import com.google.common.io.Resources;
import dev.tidemark.workload.cluster.Subprocess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Controls {@code syscall_faults.c}, a preloaded library that changes a process's clock, fsync calls or free disk space. */
record SyscallFaults(Path directory) {
    private static final String SOURCE_NAME = "syscall_faults.c";
    private static final int FIELD_COUNT = 6;
    private static final long ALL_PROCESSES = -1;

    /** Compiles the library with {@code cc}, and returns the environment that loads it into a process. */
    Map<String, String> buildLibrary() throws IOException {
        Path source = Files.write(
                directory.resolve(SOURCE_NAME),
                Resources.toByteArray(Resources.getResource(SyscallFaults.class, SOURCE_NAME)));
        Path library = directory.resolve("syscall_faults.so");
        Subprocess.runCommand("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
        clearFault();
        return Map.of(
                // The messages of the injected errors must not be translated.
                "LC_ALL",
                "C.UTF-8",
                "LD_PRELOAD",
                library.toString(),
                "TIDEMARK_FAULT_FILE",
                getControlFile().toString());
    }

    void shiftClock(long pid, long offsetSeconds) throws IOException {
        writeFault(pid, offsetSeconds, 0, 0);
    }

    void delaySyncs(long pid, Duration delay) throws IOException {
        writeFault(pid, 0, TimeUnit.MICROSECONDS.convert(delay), 0);
    }

    void failSyncs(long pid, int errorNumber) throws IOException {
        writeFault(pid, 0, 0, errorNumber);
    }

    void limitFreeSpaceOfAllProcesses(long freeBytes) throws IOException {
        writeFault(ALL_PROCESSES, 0, 0, 0, freeBytes);
    }

    /** Makes the disks of {@code pid} report no free block. Unless {@code errorNumber} is 0, writes that extend a file fail with it. */
    void fillDisks(long pid, int errorNumber) throws IOException {
        writeFault(pid, 0, 0, 0, 1, errorNumber);
    }

    void clearFault() throws IOException {
        writeFault();
    }

    /** Overwrites {@code struct fault} in place, with 0 for the omitted fields; truncating the file would invalidate the mappings. */
    private void writeFault(long... fields) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(FIELD_COUNT * Long.BYTES).order(ByteOrder.nativeOrder());
        bytes.asLongBuffer().put(fields);
        Files.write(getControlFile(), bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private Path getControlFile() {
        return directory.resolve("syscall_faults.control");
    }
}
