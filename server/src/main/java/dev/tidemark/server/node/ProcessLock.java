package dev.tidemark.server.node;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * An exclusive lock on a file that holds the owner's process id. The kernel releases it when the owner exits, so unlike
 * a plain pid file it is not confused by a reused id.
 */
public final class ProcessLock implements AutoCloseable {
    /** The file that locks a data directory. */
    public static final String DIRECTORY_LOCK_NAME = "lock";

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /** Keeps the channels reachable, as the garbage collector would close them. */
    private static final List<ProcessLock> PERMANENT_LOCKS = new CopyOnWriteArrayList<>();

    private final FileChannel channel;

    private ProcessLock(FileChannel channel) {
        this.channel = channel;
    }

    /** Locks {@code file}, and waits up to {@code timeout} for another process to release it. */
    public static ProcessLock acquire(Path file, Duration timeout) throws IOException {
        Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (channel.tryLock() == null) {
            if (System.nanoTime() - deadlineNanos > 0) {
                channel.close();
                throw new OperatorException(
                        "process %s has locked %s; stop it or use another directory",
                        Files.readString(file).strip(), file);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
        channel.truncate(0)
                .write(StandardCharsets.UTF_8.encode(ProcessHandle.current().pid() + "\n"));
        return new ProcessLock(channel);
    }

    static void acquireUntilExit(Path file, Duration timeout) throws IOException {
        PERMANENT_LOCKS.add(acquire(file, timeout));
    }

    /** Returns the other process that holds the lock on {@code file}. Synchronized, as a JVM refuses overlapping locks. */
    public static synchronized Optional<ProcessHandle> findOwner(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
                FileLock probe = channel.tryLock(0, Long.MAX_VALUE, true)) {
            return probe != null
                    ? Optional.empty()
                    : Optional.ofNullable(Longs.tryParse(Files.readString(file).strip()))
                            .flatMap(ProcessHandle::of);
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
