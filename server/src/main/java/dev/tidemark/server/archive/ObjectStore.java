package dev.tidemark.server.archive;

import java.io.IOException;
import java.util.List;

/** Stores byte arrays under keys whose parts are separated by slashes. Any thread may call any method. */
public interface ObjectStore extends AutoCloseable {
    /** Returns once the object is durable. No reader sees a part of it. */
    void writeObject(String key, byte[] contents) throws IOException;

    byte[] readObject(String key) throws IOException;

    boolean hasObject(String key) throws IOException;

    /** Returns in ascending order the names of the objects and directories after {@code afterName} in {@code directory}, which is empty or ends with a slash. */
    List<String> listNames(String directory, String afterName) throws IOException;

    /** Does nothing if the object does not exist. */
    void deleteObject(String key) throws IOException;

    @Override
    default void close() {}
}
