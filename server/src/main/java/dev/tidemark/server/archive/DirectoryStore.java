package dev.tidemark.server.archive;

import dev.tidemark.core.FileSync;
import dev.tidemark.server.support.AtomicFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Stores each object as a file. It never creates {@code root}, whose absence may mean that a volume is not mounted. */
record DirectoryStore(Path root) implements ObjectStore {
    @Override
    public void writeObject(String key, byte[] contents) throws IOException {
        Path file = resolveKey(key);
        createDirectory(Objects.requireNonNull(file.getParent()));
        AtomicFiles.write(file, output -> output.write(contents));
    }

    @Override
    public byte[] readObject(String key) throws IOException {
        return Files.readAllBytes(resolveKey(key));
    }

    @Override
    public boolean hasObject(String key) throws IOException {
        return Files.exists(resolveKey(key));
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        try (Stream<Path> files = Files.list(resolveKey(directory))) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.compareTo(afterName) > 0)
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException failure) {
            throw new IOException(failure);
        }
    }

    @Override
    public void deleteObject(String key) throws IOException {
        Files.deleteIfExists(resolveKey(key));
    }

    private Path resolveKey(String key) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException(root + " is no directory");
        }
        return root.resolve(key);
    }

    private void createDirectory(Path directory) throws IOException {
        if (!directory.equals(root) && !Files.isDirectory(directory)) {
            Path parent = Objects.requireNonNull(directory.getParent());
            createDirectory(parent);
            Files.createDirectories(directory);
            FileSync.syncPath(parent);
        }
    }
}
