package dev.tidemark.server.archive;

import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A recent {@link ArchiveStatus} on a log replica's own disk, by which a restarted cluster notices what the archive has lost. Commits do
 * not depend on it, so a failure is only logged. Not thread-safe.
 */
final class SavedArchiveStatus {
    private static final Logger LOGGER = LoggerFactory.getLogger(SavedArchiveStatus.class);

    private final RecordFile<ArchiveStatus> file;
    private ArchiveStatus saved = ArchiveStatus.UNKNOWN;

    SavedArchiveStatus(Path path) {
        file = new RecordFile<>(path, Codec.of(ArchiveStatus.class));
    }

    ArchiveStatus readStatus() {
        try {
            saved = Objects.requireNonNullElse(file.read(), ArchiveStatus.UNKNOWN);
        } catch (IOException | CorruptDataException failure) {
            LOGGER.warn("cannot read the archive's last status: {}", failure.toString());
        }
        return saved;
    }

    /** Writes {@code status} if more than its end has changed. A new base backup does that before the retention can delete the saved end. */
    void saveStatus(ArchiveStatus status) {
        if (status.restorableSince() == saved.restorableSince()
                && status.baseTimestamp() == saved.baseTimestamp()
                && status.gapTimestamp() == saved.gapTimestamp()) {
            return;
        }
        try {
            file.write(status.withFailure(""));
            saved = status;
        } catch (IOException failure) {
            LOGGER.debug("cannot save the archive's status", failure);
        }
    }
}
