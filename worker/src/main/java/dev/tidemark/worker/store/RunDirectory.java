package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.disk.Volume;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the run files of one replica and decides when they may be deleted. Any thread may use it.
 *
 * <p>A run becomes garbage when its last owner releases it. It is deleted after a checkpoint that does not list it is
 * durable, and after every {@link Pin} that was acquired before then is closed. Readers therefore pay for one counter and
 * not for one per run.
 */
public final class RunDirectory implements AutoCloseable {
    private static final String SUFFIX = ".run";
    private static final long CLOSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Path path;
    private final LongSupplier maxHeapBytes;
    private final DiskSpace space;
    /** The space that merges of this directory have claimed. A merge that never starts releases none. */
    private final AtomicLong claimedBytes = new AtomicLong();

    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong lastId = new AtomicLong();
    private final Map<Long, Run> runs = new ConcurrentHashMap<>();
    private final Queue<Run> garbage = new ConcurrentLinkedQueue<>();
    private final AtomicLong garbageBytes = new AtomicLong();
    private final AtomicLong releasedBytes = new AtomicLong();
    private final Deque<Pin> retiredPins = new ArrayDeque<>();
    private final Pin ownerPin = new Pin();
    private volatile Pin currentPin = new Pin();
    private volatile boolean closed;

    /** Keeps mapped every run that its holder can reach. Each successful acquisition must be closed once. */
    public static final class Pin implements AutoCloseable {
        private final AtomicInteger holderCount = new AtomicInteger();
        private List<Run> protectedGarbage = List.of();

        @Override
        public void close() {
            holderCount.decrementAndGet();
        }
    }

    /**
     * Opens the directory {@code path}, and deletes the run files other than those with {@code retainedIds}.
     *
     * @param maxHeapBytes limits the total size of the small runs that are kept on the heap
     */
    public RunDirectory(Path path, Set<Long> retainedIds, LongSupplier maxHeapBytes, DiskSpace space)
            throws IOException {
        this.path = path;
        this.space = space;
        this.maxHeapBytes = maxHeapBytes;
        Set<Path> retainedFiles = retainedIds.stream().map(this::getFile).collect(Collectors.toSet());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*" + SUFFIX)) {
            for (Path file : files) {
                if (!retainedFiles.contains(file)) {
                    Files.delete(file);
                }
            }
        }
        reserveIds(retainedIds);
    }

    /** Opens a directory that shares its claims of disk space with no other. */
    public RunDirectory(Path path, Set<Long> retainedIds, LongSupplier maxHeapBytes) throws IOException {
        this(path, retainedIds, maxHeapBytes, new DiskSpace(Volume.ofFileSystem(path)));
    }

    public DiskSpace getSpace() {
        return space;
    }

    /** Like {@link DiskSpace#tryClaim}, until {@link #releaseClaim} or {@link #close}. The caller must hold a pin. */
    public boolean tryClaimSpace(long byteCount, boolean isNecessary) {
        boolean isClaimed = space.tryClaim(byteCount, isNecessary);
        claimedBytes.addAndGet(isClaimed ? byteCount : 0);
        return isClaimed;
    }

    public void releaseClaim(long byteCount) {
        claimedBytes.addAndGet(-byteCount);
        space.releaseClaim(byteCount);
    }

    /** Keeps new runs from getting any of {@code ids}. */
    public void reserveIds(Set<Long> ids) {
        ids.forEach(id -> lastId.accumulateAndGet(id, Math::max));
    }

    public static Path getFile(Path directory, long runId) {
        return directory.resolve(runId + SUFFIX);
    }

    public Path getPath() {
        return path;
    }

    /** Returns the run with {@code id}, mapping it if necessary, and makes the caller an owner of it. */
    public Run openRun(long id) {
        return runs.computeIfAbsent(id, _ -> Run.open(id, getFile(id))).retain();
    }

    /** Returns the run with {@code id} if it has not been deleted. The caller must hold a pin. */
    public @Nullable Run findRun(long id) {
        return runs.get(id);
    }

    /** Returns a pin, or null if the directory is closed. */
    public @Nullable Pin tryPin() {
        while (true) {
            Pin pin = currentPin;
            pin.holderCount.incrementAndGet();
            if (pin == currentPin && !closed) {
                return pin;
            }
            pin.close();
            if (closed) {
                return null;
            }
        }
    }

    /**
     * Like {@link #tryPin}, for a task that owns every run it reads. It delays only {@link #close}, so a long merge does not
     * keep the garbage of the other keyspaces on the disk.
     */
    public @Nullable Pin tryPinOwnedRuns() {
        ownerPin.holderCount.incrementAndGet();
        if (closed) {
            ownerPin.close();
            return null;
        }
        return ownerPin;
    }

    /** Returns whether a task with a pin from {@link #tryPinOwnedRuns} is queued or running. Its runs are not garbage yet. */
    public boolean hasOwningTasks() {
        return ownerPin.holderCount.get() > 0;
    }

    /** Ends one ownership of each of {@code ownedRuns}, which the owner must no longer expose to new readers. */
    public void releaseRuns(Collection<Run> ownedRuns) {
        for (Run run : ownedRuns) {
            if (run.removeOwner()) {
                garbageBytes.addAndGet(run.getByteCount());
                releasedBytes.addAndGet(run.getByteCount());
                garbage.add(run);
            }
        }
    }

    /** Returns the size of the released runs that wait for a checkpoint. */
    public long getGarbageBytes() {
        return garbageBytes.get();
    }

    /** Counts what a queued or running merge will free as released. */
    void addMergeGarbage(long byteCount) {
        releasedBytes.addAndGet(byteCount);
    }

    /** Returns the size of the released runs that are not deleted yet, and what the current merges will free. */
    public long getReleasedBytes() {
        return releasedBytes.get();
    }

    public long getByteCount() {
        return runs.values().stream().mapToLong(Run::getByteCount).sum();
    }

    /** Removes and returns the released runs. A checkpoint that is captured afterwards lists none of them. */
    public List<Run> drainGarbage() {
        List<Run> drained = new ArrayList<>();
        for (Run run = garbage.poll(); run != null; run = garbage.poll()) {
            garbageBytes.addAndGet(-run.getByteCount());
            drained.add(run);
        }
        return drained;
    }

    /** Marks {@code unlistedRuns}, which the durable checkpoint does not list, for {@link #deleteUnpinnedRuns}. */
    public synchronized void scheduleDeletion(List<Run> unlistedRuns) {
        currentPin.protectedGarbage = unlistedRuns;
        retiredPins.add(currentPin);
        currentPin = new Pin();
    }

    public synchronized void deleteUnpinnedRuns() throws IOException {
        while (!closed
                && !retiredPins.isEmpty()
                && retiredPins.getFirst().holderCount.get() == 0) {
            for (Run run : retiredPins.removeFirst().protectedGarbage) {
                runs.remove(run.getId());
                run.freeMemory();
                Files.deleteIfExists(getFile(run.getId()));
                // Last, so that the run's space always counts as released or as free.
                releasedBytes.addAndGet(-run.getByteCount());
            }
        }
    }

    /** Refuses new pins, cancels the writers, waits for the existing pins and unmaps all runs. The files remain. */
    @Override
    public void close() {
        closed = true;
        while (isPinned()) {
            LockSupport.parkNanos(CLOSE_POLL_NANOS);
        }
        synchronized (this) {
            runs.values().forEach(Run::freeMemory);
            runs.clear();
        }
        space.releaseClaim(claimedBytes.getAndSet(0));
    }

    public boolean isClosed() {
        return closed;
    }

    /** Throws {@link CancellationException} if the directory is closing. Long tasks call it regularly. */
    public void checkOpen() {
        if (closed) {
            throw new CancellationException(path + " is closed");
        }
    }

    /** Returns a run on the heap that the caller owns, or null if {@code contents} would exceed the limit. */
    @Nullable
    Run tryCreateHeapRun(long id, ByteWriter contents) {
        int length = contents.getLength();
        if (!tryReserveHeap(length)) {
            return null;
        }
        var heap = new RunContents.Heap(contents.toByteArray(), () -> releaseHeap(length));
        Run run = new Run(id, getFile(id), heap);
        runs.put(id, run);
        return run.retain();
    }

    /** Counts {@code byteCount} toward the limit of the runs on the heap, unless that would exceed it. */
    boolean tryReserveHeap(long byteCount) {
        if (heapBytes.addAndGet(byteCount) > maxHeapBytes.getAsLong()) {
            releaseHeap(byteCount);
            return false;
        }
        return true;
    }

    void releaseHeap(long byteCount) {
        heapBytes.addAndGet(-byteCount);
    }

    long allocateId() {
        return lastId.incrementAndGet();
    }

    Path getFile(long runId) {
        return getFile(path, runId);
    }

    private synchronized boolean isPinned() {
        return Stream.concat(Stream.of(ownerPin, currentPin), retiredPins.stream())
                .anyMatch(pin -> pin.holderCount.get() > 0);
    }
}
