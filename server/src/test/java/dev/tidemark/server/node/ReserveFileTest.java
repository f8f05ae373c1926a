package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReserveFileTest {
    private static final long DISK_BYTES = 64 << 20;
    private static final long RESERVE_BYTES = 4 << 20;

    @TempDir
    private Path directory;

    @Test
    void releasesHalfWhileRunningAndTheRestAtAStart() throws IOException {
        QuotaVolume volume = new QuotaVolume(directory, DISK_BYTES);
        ReserveFile reserve = new ReserveFile(directory, volume);
        assertThat(adjustReserve(reserve, volume, 0)).isEqualTo(RESERVE_BYTES);
        reserve.releaseIfFull();
        assertThat(adjustReserve(reserve, volume, DISK_BYTES - 2 * RESERVE_BYTES))
                .isEqualTo(RESERVE_BYTES);

        assertThat(adjustReserve(reserve, volume, DISK_BYTES)).isEqualTo(RESERVE_BYTES / 2);
        reserve.releaseIfFull();
        assertThat(adjustReserve(reserve, volume, DISK_BYTES - 2 * RESERVE_BYTES))
                .isZero();

        assertThat(adjustReserve(reserve, volume, 0)).isEqualTo(RESERVE_BYTES);
    }

    /** Returns the size that the reserve takes beside another file of {@code otherBytes}. */
    private long adjustReserve(ReserveFile reserve, QuotaVolume volume, long otherBytes) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve("other").toFile(), "rw")) {
            file.setLength(otherBytes);
        }
        for (int step = 0; step < 4; step++) {
            volume.measureFiles();
            reserve.adjustSize();
        }
        return directory.resolve(ReserveFile.NAME).toFile().length();
    }
}
