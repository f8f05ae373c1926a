package dev.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A store whose writes fail, before or after they take effect, whenever {@link #failsNow} says so. */
final class MemoryStore implements ObjectStore {
    final TreeMap<String, byte[]> objects = new TreeMap<>();
    final Set<String> damagedKeys = new HashSet<>();
    BooleanSupplier failsNow = () -> false;

    /** Selects the writes that succeed with wrong contents. */
    BooleanSupplier damagesNow = () -> false;

    boolean refusesDeletions;

    void damageObject(String key) {
        if (damagedKeys.add(key)) {
            objects.computeIfPresent(key, (_, contents) -> Arrays.copyOf(contents, contents.length - 1));
        }
    }

    @Override
    public void writeObject(String key, byte[] contents) throws IOException {
        injectFailure();
        objects.put(key, contents);
        damagedKeys.remove(key);
        if (damagesNow.getAsBoolean()) {
            damageObject(key);
        }
        injectFailure();
    }

    @Override
    public byte[] readObject(String key) throws IOException {
        if (!objects.containsKey(key)) {
            throw new NoSuchFileException(key);
        }
        return objects.get(key);
    }

    @Override
    public boolean hasObject(String key) {
        return objects.containsKey(key);
    }

    @Override
    public List<String> listNames(String directory, String afterName) {
        return objects.tailMap(directory + afterName, false).keySet().stream()
                .takeWhile(key -> key.startsWith(directory))
                .map(key -> key.substring(directory.length()))
                .toList();
    }

    @Override
    public void deleteObject(String key) throws IOException {
        if (refusesDeletions) {
            throw new IOException("the deletion is denied");
        }
        objects.remove(key);
    }

    private void injectFailure() throws IOException {
        if (failsNow.getAsBoolean()) {
            throw new IOException("injected failure");
        }
    }
}
