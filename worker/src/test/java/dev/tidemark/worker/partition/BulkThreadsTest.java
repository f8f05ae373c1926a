package dev.tidemark.worker.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidemark.core.ThreadScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BulkThreadsTest {
    private static final int MAX_NICE = 19;

    /** The index of the nice value among the fields of {@code stat} that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void onlyTheBulkThreadHasLowerPriority() throws Exception {
        int callerNice = readThreadNice();
        try (ExecutorService pool = Executors.newSingleThreadExecutor(BulkThreads.createFactory("bulk-"))) {
            assertThat(pool.submit(BulkThreadsTest::readThreadNice).get())
                    .isEqualTo(Math.min(MAX_NICE, callerNice + ThreadScheduling.BULK_NICE_INCREMENT));
        }
        assertThat(readThreadNice()).isEqualTo(callerNice);
    }

    private static int readThreadNice() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        String fields = status.substring(status.lastIndexOf(')') + 2);
        return Integer.parseInt(Splitter.on(' ').splitToList(fields).get(NICE_FIELD_INDEX));
    }
}
