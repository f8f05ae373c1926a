package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.worker.TestVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyALackOfSpaceMeansThatANearlyFullDiskIsFull(@TempDir Path directory) {
        TestVolume volume = new TestVolume(directory);
        volume.setFreeBytes(volume.getWatermarks().getMarginBytes() / 2);
        DiskSpace space = new DiskSpace(volume);
        IOException deviceFailure = new IOException("Input/output error");

        assertThatThrownBy(() -> space.runWrite(directory, 1, () -> {
                    throw deviceFailure;
                }))
                .isSameAs(deviceFailure);
        assertThatThrownBy(() -> space.runWrite(directory, 1, () -> Files.write(Path.of("/dev/full"), new byte[1])))
                .isInstanceOf(DiskFullException.class);
    }

    /** The file system lacks inodes, the user has a quota, or another program has deleted its files since the write. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void diskIsFullAfterALackOfSpaceWhateverItReportsAsFree(@TempDir Path directory) {
        DiskSpace space = new DiskSpace(new TestVolume(directory));

        assertThatThrownBy(() -> space.runWrite(directory, 1, () -> Files.write(Path.of("/dev/full"), new byte[1])))
                .isInstanceOf(DiskFullException.class);
    }
}
