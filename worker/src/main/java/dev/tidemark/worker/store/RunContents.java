package dev.tidemark.worker.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The bytes of a {@link Run}. Numbers are big-endian. Readers must handle {@link MappingFaults}. */
sealed interface RunContents {
    long getByteCount();

    /** See {@link #copyBytes} for {@code isScan}. */
    long getLong(long offset, boolean isScan);

    /** Copies {@code length} bytes to the start of {@code target}. {@code isScan} predicts that the next bytes follow. */
    void copyBytes(long offset, byte[] target, int length, boolean isScan);

    /** Passes the bytes to the operating system or the disk, so that a sync of {@code file} makes them durable. While {@code isPaced}, it leaves the disk idle most of the time. */
    void writeBack(Path file, DiskSpace space, BooleanSupplier isPaced) throws IOException;

    /** Frees the memory. No thread may read afterwards. */
    void close();

    /** A small run. It needs no file until a checkpoint lists it, and no mapping, whose removal interrupts every thread. */
    final class Heap implements RunContents {
        private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

        private final byte[] array;
        private final Runnable releaseMemory;

        Heap(byte[] array, Runnable releaseMemory) {
            this.array = array;
            this.releaseMemory = releaseMemory;
        }

        @Override
        public long getByteCount() {
            return array.length;
        }

        @Override
        public long getLong(long offset, boolean isScan) {
            return (long) LONGS.get(array, (int) offset);
        }

        @Override
        public void copyBytes(long offset, byte[] target, int length, boolean isScan) {
            System.arraycopy(array, (int) offset, target, 0, length);
        }

        @Override
        public void writeBack(Path file, DiskSpace space, BooleanSupplier isPaced) throws IOException {
            space.runWrite(file, array.length, () -> Files.write(file, array));
        }

        @Override
        public void close() {
            releaseMemory.run();
        }
    }

    /**
     * A memory-mapped file. A page fault normally reads megabytes around the page, which suits a scan but lets look-ups evict
     * all that is cached. A large file is therefore mapped twice, and {@code segment} reads single pages.
     *
     * <p>Linux allows a process 65,530 mappings by default, so small files are copied to native memory instead.
     */
    record Mapped(Arena arena, MemorySegment segment, MemorySegment scanSegment) implements RunContents {
        private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
        /** A sync of the log waits for all that is queued at the disk, so a large file is written back in slices. */
        private static final long WRITE_BACK_BYTES = 1 << 20;

        private static final long WRITE_BACK_PAUSE_NANOS = 500_000;
        /** A paced write-back pauses this many times as long as a slice took, up to the maximum. */
        private static final int PACED_PAUSE_FACTOR = 7;

        private static final long MAX_PAUSE_NANOS = 25_000_000;
        private static final long MIN_RANDOM_ACCESS_BYTES = 4 << 20;

        /** A mapping would occupy a whole page anyway. */
        private static final long MAX_ALWAYS_COPIED_BYTES = 4 << 10;
        /** The C library gives each larger allocation a mapping of its own. */
        private static final long MAX_COPIED_BYTES = 120 << 10;

        private static final int MAX_MAPPED_SMALL_FILE_COUNT = 8_192;
        private static final AtomicInteger MAPPED_SMALL_FILE_COUNT = new AtomicInteger();

        static Mapped mapFile(Path file) throws IOException {
            return mapFile(file, true);
        }

        /** Unless {@code isShared}, only this thread may use the result. Closing it then waits for no other thread. */
        @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
        static Mapped mapFile(Path file, boolean isShared) throws IOException {
            // Linux ignores a request to write back the mapping of a file that was not opened for writing.
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                Arena arena = isShared ? Arena.ofShared() : Arena.ofConfined();
                boolean isSmall = channel.size() <= MAX_COPIED_BYTES;
                if (channel.size() <= MAX_ALWAYS_COPIED_BYTES
                        || (isSmall && MAPPED_SMALL_FILE_COUNT.get() >= MAX_MAPPED_SMALL_FILE_COUNT)) {
                    MemorySegment copy = arena.allocateFrom(ValueLayout.JAVA_BYTE, Files.readAllBytes(file));
                    return new Mapped(arena, copy, copy);
                }
                MAPPED_SMALL_FILE_COUNT.addAndGet(isSmall ? 1 : 0);
                MemorySegment scanSegment = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
                if (channel.size() < MIN_RANDOM_ACCESS_BYTES) {
                    return new Mapped(arena, scanSegment, scanSegment);
                }
                MemorySegment segment = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
                MemoryAdvice.disableReadAhead(segment);
                return new Mapped(arena, segment, scanSegment);
            }
        }

        @Override
        public long getByteCount() {
            return segment.byteSize();
        }

        @Override
        public long getLong(long offset, boolean isScan) {
            return (isScan ? scanSegment : segment).get(LONG, offset);
        }

        @Override
        public void copyBytes(long offset, byte[] target, int length, boolean isScan) {
            MemorySegment.copy(isScan ? scanSegment : segment, ValueLayout.JAVA_BYTE, offset, target, 0, length);
        }

        @Override
        public void writeBack(Path file, DiskSpace space, BooleanSupplier isPaced) {
            for (long offset = 0; offset + WRITE_BACK_BYTES < segment.byteSize(); offset += WRITE_BACK_BYTES) {
                long startNanos = System.nanoTime();
                segment.asSlice(offset, WRITE_BACK_BYTES).force();
                long pauseNanos = isPaced.getAsBoolean() ? PACED_PAUSE_FACTOR * (System.nanoTime() - startNanos) : 0;
                LockSupport.parkNanos(Math.clamp(pauseNanos, WRITE_BACK_PAUSE_NANOS, MAX_PAUSE_NANOS));
            }
        }

        @Override
        public void close() {
            MAPPED_SMALL_FILE_COUNT.addAndGet(segment.isMapped() && segment.byteSize() <= MAX_COPIED_BYTES ? -1 : 0);
            arena.close();
        }
    }
}
