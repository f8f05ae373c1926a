package dev.tidemark.core.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Classifies errors of the operating system with the volume that nodes use, whose check the volumes of other tests override. */
class VolumeTest {
    @TempDir
    Path directory;

    /** Java reports ENOSPC of a write as an IOException, and that of a creation as a FileSystemException with the same text. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void enospcIsASpaceError() {
        IOException failure = catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));

        assertThat(failure).matches(Volume.ofFileSystem(directory)::isSpaceError);
        assertThat(new FileSystemException(directory.toString(), null, failure.getMessage()))
                .matches(Volume.ofFileSystem(directory)::isSpaceError);
    }

    @Test
    void otherFailuresAreNotSpaceErrors() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));

        assertThat(new IOException[] {
                    catchIOException(() -> Files.createFile(file)),
                    catchIOException(() -> Files.createFile(file.resolve("child"))),
                    catchIOException(() -> Files.write(directory, new byte[1])),
                    catchIOException(() -> Files.delete(directory)),
                    new IOException()
                })
                .noneMatch(Volume.ofFileSystem(directory)::isSpaceError);
    }
}
