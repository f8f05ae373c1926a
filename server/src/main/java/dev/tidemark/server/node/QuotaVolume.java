package dev.tidemark.server.node;

import dev.tidemark.core.disk.Volume;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The share of a file system that the setting {@code max-disk-mb} grants to the files in {@code directory}. */
final class QuotaVolume implements Volume {
    private final Path directory;
    private final Volume fileSystem;
    private final long maxBytes;
    private volatile long usedBytes;

    QuotaVolume(Path directory, long maxBytes) throws IOException {
        this.directory = directory;
        this.fileSystem = Volume.ofFileSystem(directory);
        this.maxBytes = maxBytes;
        measureFiles();
    }

    @Override
    public long getTotalBytes() {
        return Math.min(maxBytes, fileSystem.getTotalBytes());
    }

    /** Reflects the files as of the last {@link #measureFiles}. */
    @Override
    public long getFreeBytes() {
        return Math.clamp(maxBytes - usedBytes, 0, fileSystem.getFreeBytes());
    }

    /** Sums the lengths of the files, and counts hard links once. */
    void measureFiles() throws IOException {
        Map<Object, Long> lengthsByInode = new HashMap<>();
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        lengthsByInode.put(attributes.fileKey(), attributes.size());
                        return FileVisitResult.CONTINUE;
                    }

                    /** The node deletes files during the walk. */
                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) {
                        return FileVisitResult.CONTINUE;
                    }
                });
        usedBytes = lengthsByInode.values().stream().mapToLong(Long::longValue).sum();
    }
}
