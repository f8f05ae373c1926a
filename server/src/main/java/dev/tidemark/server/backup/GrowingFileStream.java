package dev.tidemark.server.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Reads a file that another thread is still writing. It supports only reads into arrays. */
final class GrowingFileStream extends FilterInputStream {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final BooleanSupplier isWritten;

    /** {@code isWritten} tells whether the writer has finished or failed. */
    GrowingFileStream(InputStream file, BooleanSupplier isWritten) {
        super(file);
        this.isWritten = isWritten;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        while (true) {
            boolean isLastAttempt = isWritten.getAsBoolean();
            int byteCount = in.read(buffer, offset, length);
            if (byteCount >= 0 || isLastAttempt) {
                return byteCount;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
