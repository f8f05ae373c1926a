package dev.tidemark.workload.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.workload.cluster.Subprocess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes the data directory of a stopped node. */
final class DiskFaults {

    private DiskFaults() {}

    static void emptyDirectory(Path directory) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        Subprocess.runCommand("cp", "-a", source.toString(), target.toString());
    }

    /** Moves {@code replacement} to the path of {@code directory}, whose contents are lost. */
    static void replaceDirectory(Path directory, Path replacement) throws IOException {
        emptyDirectory(directory);
        Files.move(replacement, directory, StandardCopyOption.REPLACE_EXISTING);
    }

    /** Truncates one random file of each directory or inverts a byte in it, and returns what it did. */
    static List<String> corruptFiles(Path directory, RandomGenerator random) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(directory)) {
            files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
        Map<Path, List<Path>> filesByDirectory = files.stream()
                .collect(Collectors.groupingBy(
                        path -> requireNonNull(path.getParent()), TreeMap::new, Collectors.toList()));
        List<String> changes = new ArrayList<>();
        for (List<Path> siblings : filesByDirectory.values()) {
            Path path = siblings.get(random.nextInt(siblings.size()));
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                // Low offsets are more likely, because the end of a preallocated file holds no data.
                long offset = (long) (Math.pow(random.nextDouble(), 3) * file.length());
                boolean truncate = random.nextInt(3) == 0;
                if (truncate) {
                    file.setLength(offset);
                } else {
                    file.seek(offset);
                    int value = file.read();
                    file.seek(offset);
                    file.write(~value);
                }
                changes.add((truncate ? "truncated " : "inverted a byte of ") + directory.relativize(path) + " at "
                        + offset);
            }
        }
        return changes;
    }
}
