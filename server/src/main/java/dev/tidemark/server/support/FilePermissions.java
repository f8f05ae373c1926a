package dev.tidemark.server.support;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps other users of the machine away from rows, verifiers and keys. */
public final class FilePermissions {
    private FilePermissions() {}

    /** Creates {@code directory} if it is missing, and leaves only its owner any access to it and to all that it holds. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        restrictPermissions(Files.createDirectories(directory), "rwx------");
    }

    /** Removes every permission of {@code path} that {@code allowed}, such as {@code "rw-r-----"}, lacks. */
    public static void restrictPermissions(Path path, String allowed) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.retainAll(PosixFilePermissions.fromString(allowed))) {
            try {
                Files.setPosixFilePermissions(path, permissions);
            } catch (FileSystemException failure) {
                throw new OperatorException(
                        "other users can access %s, and its mode cannot be changed (%s); make this user its owner, or set"
                                + " its mode to %s",
                        path, failure.getReason(), PosixFilePermissions.toString(permissions));
            }
        }
    }
}
