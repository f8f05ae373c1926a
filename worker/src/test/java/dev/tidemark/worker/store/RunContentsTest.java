package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunContentsTest {
    @ParameterizedTest
    @CsvSource({"200, 100, 0", "5000, 8300, 8192"})
    void boundsTheMappingsOfSmallFiles(int fileBytes, int openCount, int maxMappingCount, @TempDir Path directory)
            throws IOException {
        Path file = Files.write(
                directory.resolve("1.run"),
                ByteBuffer.allocate(fileBytes).putLong(100, 42).array());
        List<RunContents.Mapped> opened = new ArrayList<>();
        try {
            while (opened.size() < openCount) {
                opened.add(RunContents.Mapped.mapFile(file));
            }

            assertThat(opened.stream()
                            .filter(contents -> contents.segment().isMapped())
                            .count())
                    .isLessThanOrEqualTo(maxMappingCount);
            assertThat(opened).allMatch(contents -> contents.getLong(100, false) == 42);
        } finally {
            opened.forEach(RunContents::close);
        }
    }
}
