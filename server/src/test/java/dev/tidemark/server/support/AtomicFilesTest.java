package dev.tidemark.server.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups, archive objects and credentials are written this way. */
class AtomicFilesTest {
    @TempDir
    Path directory;

    @Test
    void fileAppearsOnlyWhenItIsCompleteAndIsPrivate() throws IOException {
        Path file = directory.resolve("backup");

        AtomicFiles.write(file, output -> {
            output.write('a');
            assertThat(file).doesNotExist();
        });

        assertThat(file).hasContent("a");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }

    @Test
    void failedWriteLeavesNoFile() {
        assertThatIOException()
                .isThrownBy(() -> AtomicFiles.write(directory.resolve("backup"), output -> {
                    output.write('a');
                    throw new IOException("the source has failed");
                }));

        assertThat(directory).isEmptyDirectory();
    }
}
