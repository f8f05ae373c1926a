package dev.tidemark.commit.sequencer;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The requests that wait to be ordered. Those that are not {@linkplain Submission#isBulk bulk} go first, so that under overload the queue
 * forms in front of ingest, whose cost hardly grows with its wait. Any thread may add, and one thread polls.
 */
final class SubmissionQueue {
    /** A poll ends after the request that takes its changes past this size. */
    static final int MAX_POLL_BYTES = 512 << 10;

    private final Queue<Submission> interactive = new ConcurrentLinkedQueue<>();
    private final Queue<Submission> bulk = new ConcurrentLinkedQueue<>();

    void add(Submission submission) {
        (submission.isBulk() ? bulk : interactive).add(submission);
    }

    /**
     * Removes about {@code maxCount} requests at most. Bulk requests get what the others leave, but one at least, so that they never starve.
     *
     * @param maxBulkBytes no further bulk request is taken once the changes have this size
     */
    List<Submission> pollSubmissions(int maxCount, long maxBulkBytes) {
        List<Submission> polled = new ArrayList<>();
        long byteCount = drainQueue(interactive, polled, maxCount, MAX_POLL_BYTES);
        if (maxBulkBytes > 0) {
            drainQueue(
                    bulk,
                    polled,
                    Math.max(1, maxCount - polled.size()),
                    Math.max(1, Math.min(maxBulkBytes, MAX_POLL_BYTES) - byteCount));
        }
        return polled;
    }

    /** Returns the bytes of the requests that it has moved to {@code target}. */
    private static long drainQueue(Queue<Submission> queue, List<Submission> target, int maxCount, long maxBytes) {
        long byteCount = 0;
        for (int count = 0;
                count < maxCount && byteCount < maxBytes && queue.poll() instanceof Submission submission;
                count++) {
            target.add(submission);
            byteCount += submission.getChangeBytes();
        }
        return byteCount;
    }
}
