package dev.tidemark.commit.control;

/**
 * The state of the archive, as its archiver last saw it. A timestamp is 0 if there is none, or it is not known yet.
 *
 * @param archivedTimestamp the end of the newest archived entry
 * @param restorableSince every timestamp from it to {@code archivedTimestamp} can be restored
 * @param baseTimestamp that of the newest verified base backup which the archived log continues
 * @param gapTimestamp a time in the newest gap; its start, if the archive still has what precedes it
 * @param failure why the last attempt to write has failed, or empty
 */
public record ArchiveStatus(
        long archivedTimestamp, long restorableSince, long baseTimestamp, long gapTimestamp, String failure) {
    public static final ArchiveStatus UNKNOWN = new ArchiveStatus(0, 0, 0, 0, "");

    /** The controller replaces an archiver whose {@code archivedTimestamp} has not advanced for this long. */
    public static final long PROGRESS_TIMEOUT_MILLIS = 20_000;

    public ArchiveStatus withFailure(String newFailure) {
        return new ArchiveStatus(archivedTimestamp, restorableSince, baseTimestamp, gapTimestamp, newFailure);
    }
}
