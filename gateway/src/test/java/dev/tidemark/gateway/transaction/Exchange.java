package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One pipeline as its client has seen it: the commands that it sent, and the responses that it received. */
final class Exchange {
    /** The {@link #status} of a pipeline whose ReadyForQuery has not arrived. */
    static final char NO_STATUS = '?';

    final List<Command> commands = new ArrayList<>();
    final List<Completion> completions = new ArrayList<>();
    final List<CommitNotice> notices = new ArrayList<>();

    /** The last commit timestamps of the log at the first message and at the last response. */
    final long startTimestamp;

    long endTimestamp;

    /** The SQLSTATE of the first error, or null. */
    String errorState;

    String errorMessage = "";
    int earlyCommitWarningCount;
    long reportedCommitTimestamp;
    boolean mayBeCancelled;
    char status = NO_STATUS;

    private final List<List<String>> pendingRows = new ArrayList<>();

    /** The rows, in text format, and the tag of a statement that has succeeded. */
    record Completion(List<List<String>> rows, String tag) {}

    /** {@code completionCount} statements were answered before the notice. */
    record CommitNotice(long timestamp, int completionCount) {}

    Exchange(long startTimestamp) {
        this.startTimestamp = startTimestamp;
    }

    /** Records the backend message of {@code type}. */
    void addResponse(char type, ByteBuf body) {
        switch (type) {
            case 'D' ->
                pendingRows.add(IntStream.range(0, body.readShort())
                        .mapToObj(_ -> body.readInt())
                        .map(length -> length < 0 ? "null" : body.readString(length, StandardCharsets.UTF_8))
                        .toList());
            case 'C' -> {
                completions.add(new Completion(List.copyOf(pendingRows), readString(body)));
                pendingRows.clear();
            }
            case 'E', 'N' -> addDiagnostic(type, body);
            case 'S' -> {
                if (readString(body).equals("tidemark.commit_timestamp")) {
                    reportedCommitTimestamp = Long.parseLong(readString(body));
                }
            }
            case 'Z' -> status = (char) body.readByte();
            default -> {}
        }
    }

    /** Returns whether TM004 stands for a 40001 that would make the client repeat a commit of the pipeline. */
    boolean isConflictAfterCommit() {
        return "TM004".equals(errorState) && errorMessage.startsWith("SQLSTATE 40001") && !notices.isEmpty();
    }

    private void addDiagnostic(char type, ByteBuf body) {
        Map<Character, String> fields = new HashMap<>();
        for (byte code = body.readByte(); code != 0; code = body.readByte()) {
            fields.put((char) code, readString(body));
        }
        String message = fields.get('M');
        if (type == 'E') {
            // Only TM004 follows another error, to withdraw what TM001 says about the statements that were skipped.
            assertThat(errorState == null || (errorState + fields.get('C')).equals("TM001TM004"))
                    .as("second error %s", message)
                    .isTrue();
            errorState = fields.get('C');
            errorMessage = message;
        } else if (message.startsWith("committed at timestamp ")) {
            notices.add(new CommitNotice(Long.parseLong(message.replaceAll("\\D", "")), completions.size()));
        } else if (fields.get('C').equals("01000")) {
            earlyCommitWarningCount++;
        }
    }

    private static String readString(ByteBuf body) {
        String text = body.readString(body.bytesBefore((byte) 0), StandardCharsets.UTF_8);
        body.skipBytes(1);
        return text;
    }

    @Override
    public String toString() {
        return "%s%n    from %d to %d: %s %s %s %s, status %s"
                .formatted(
                        commands, startTimestamp, endTimestamp, completions, notices, errorState, errorMessage, status);
    }
}
