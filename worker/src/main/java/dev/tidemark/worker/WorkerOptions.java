package dev.tidemark.worker;

import com.google.common.base.Preconditions;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.memory.MemoryPool;
import java.nio.file.Path;

/**
 * The configuration of a worker.
 *
 * @param volume that of {@code directory}
 * @param memoryBytes the heap for memtables and unsorted chunks. Stored data is cached by the operating system.
 * @param statementMemory counts the large values that reads and views compute
 * @param threadCount the number of cores that the worker may keep busy
 */
public record WorkerOptions(
        Path directory, Volume volume, int nodeId, long memoryBytes, MemoryPool statementMemory, int threadCount) {
    public WorkerOptions {
        Preconditions.checkArgument(memoryBytes >= 1 << 20, "memoryBytes is %s; expected at least 1 MiB", memoryBytes);
        Preconditions.checkArgument(threadCount >= 1, "threadCount is %s; expected at least 1", threadCount);
    }
}
