package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.Operation.Kind;
import java.util.List;
import java.util.regex.Pattern;

/** The rules for SQLSTATE 40001, whose message names its cause. {@link ConflictExplainer} checks that a result has really changed. */
final class Conflicts {
    private static final String SERIALIZATION_FAILURE = "40001";
    private static final String CHANGED_RESULT = "changed a result that this transaction received";
    private static final String DROPPED_STAGE = "the staged changes were dropped";
    private static final String CONCURRENT_SUBMISSION = "a concurrent submission of the same request id";
    private static final Pattern FAILED_CATCH_UP =
            Pattern.compile("did not catch up|catching up with concurrent writes");
    private static final Pattern FAILED_LOCK = Pattern.compile("lost its row locks|deadlock detected|rows? to lock");

    private static final Pattern CHANGED_DEFINITION = Pattern.compile(
            "changed the definition|was dropped|another definition|later constraint|could not reserve the ids");

    /** Matches the relations whose tables a {@link SchemaChanger} alters, or builds indexes and views on. */
    private static final Pattern CHANGING_RELATION =
            Pattern.compile("history_(?!audit|jobs|import|routes|stops|visits|permits|numbers)");

    /** Matches the relations with enough rows for a large write. */
    private static final Pattern LARGE_RELATION = Pattern.compile("history_(bulk|group_ages|batch|import)");

    private static final Pattern SKIP_LOCKED = Pattern.compile(" SKIP LOCKED");

    private Conflicts() {}

    /** Returns whether {@code reply} is a 40001 that {@code operation} may get in no history. */
    static boolean isSpurious(Operation operation, Reply reply) {
        return reply.getCause().equals(SERIALIZATION_FAILURE) && !mayHaveCause(operation, reply.describeReply());
    }

    /** Returns whether {@code reply} is a 40001 that blames a result which the client has received. */
    static boolean blamesResult(Reply reply) {
        return reply.getCause().equals(SERIALIZATION_FAILURE)
                && reply.describeReply().contains(CHANGED_RESULT);
    }

    private static boolean mayHaveCause(Operation operation, String message) {
        List<Sql> statements = operation.getStatements();
        boolean hasWrite = operation.getWriteCount() > 0;
        if (message.contains(DROPPED_STAGE)) {
            return hasWrite;
        } else if (FAILED_CATCH_UP.matcher(message).find()) {
            return hasWrite && matchesAny(LARGE_RELATION, statements);
        } else if (!isAnsweredBeforeItsEnd(operation)) {
            return false;
        } else if (CHANGED_DEFINITION.matcher(message).find()) {
            return matchesAny(CHANGING_RELATION, statements);
        } else if (FAILED_LOCK.matcher(message).find()) {
            return statements.stream().anyMatch(Statements::hasLockingClause);
        }
        return hasWrite
                && (message.contains(CONCURRENT_SUBMISSION)
                        || (message.contains(CHANGED_RESULT) && operation.kind() != Kind.DDL));
    }

    /** Otherwise the server resolves every conflict by itself. */
    private static boolean isAnsweredBeforeItsEnd(Operation operation) {
        return switch (operation.kind()) {
            case READ, DDL -> operation.getStatements().size() > 1;
            case ATOMIC_PIPELINE -> matchesAny(SKIP_LOCKED, operation.getStatements());
            default -> operation.kind().isStepwise();
        };
    }

    private static boolean matchesAny(Pattern pattern, List<Sql> statements) {
        return statements.stream()
                .anyMatch(statement -> pattern.matcher(statement.text()).find());
    }
}
