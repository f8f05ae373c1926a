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

    /**
     * Damages {@code everyFile}, or else one random file of each directory, and returns what it did. The first leaves a
     * node nothing to trust, and the second leaves it data that looks usable.
     */
    static List<String> corruptFiles(Path directory, boolean everyFile, RandomGenerator random) throws IOException {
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
            for (Path path : everyFile ? siblings : List.of(siblings.get(random.nextInt(siblings.size())))) {
                changes.add(directory.relativize(path) + " " + corruptFile(path, random));
            }
        }
        return changes;
    }

    /** Truncates the file at {@code path} or inverts a byte in it, and returns what it did. */
    private static String corruptFile(Path path, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            // Low offsets are more likely, because the end of a preallocated file holds no data.
            long offset = (long) (Math.pow(random.nextDouble(), 3) * file.length());
            if (random.nextInt(3) == 0) {
                file.setLength(offset);
                return "truncated at " + offset;
            }
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
            return "inverted at " + offset;
        }
    }
}
