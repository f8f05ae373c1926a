package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that the session executes by itself, with no catalog and no plan. Setting names are in lower case. */
public sealed interface SessionCommand extends StatementNode {
    /** BEGIN or START TRANSACTION. */
    record Begin(TransactionModes modes) implements SessionCommand {}

    record Commit(boolean chain) implements SessionCommand {}

    record Rollback(boolean chain) implements SessionCommand {}

    record Savepoint(String name) implements SessionCommand {}

    record ReleaseSavepoint(String name) implements SessionCommand {}

    record RollbackToSavepoint(String name) implements SessionCommand {}

    /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code sessionDefault}. */
    record SetTransaction(TransactionModes modes, boolean sessionDefault) implements SessionCommand {}

    /** SET TRANSACTION SNAPSHOT. */
    record ImportSnapshot(String name) implements SessionCommand {}

    /** SET or RESET of one setting. A null {@code value} restores the default; a list is joined with {@code ", "}. */
    record SetSetting(String name, @Nullable String value, boolean local) implements SessionCommand {}

    record ResetAll() implements SessionCommand {}

    /** SHOW, where the name {@code all} stands for every setting. */
    record Show(String name) implements SessionCommand {}

    record Prepare(String name, List<SqlType> parameterTypes, ParsedStatement statement) implements SessionCommand {}

    record Execute(String name, List<ExpressionNode> arguments) implements SessionCommand {}

    /** A null {@code name} stands for ALL. */
    record Deallocate(@Nullable String name) implements SessionCommand {}

    /** {@code target} is null for DISCARD ALL. */
    record Discard(@Nullable String target) implements SessionCommand {}

    /** A null {@code name} stands for ALL. */
    record Close(@Nullable String name) implements SessionCommand {}

    /**
     * REFRESH, COMMENT, ANALYZE or VACUUM, which only check that their objects exist.
     *
     * @param kind the required kind of {@code relations}, or null for any
     */
    record CheckRelations(List<QualifiedName> relations, Definition.@Nullable ObjectKind kind)
            implements SessionCommand {}

    /** OWNER TO, which a dump has for each relation. Relations have no owners. */
    record SetOwner(CheckRelations check) implements SessionCommand {}

    /** Returns the next {@code rowCount} rows of a cursor. */
    record Fetch(String name, long rowCount) implements SessionCommand {}

    /** UNLISTEN or SET CONSTRAINTS, which have nothing to do. */
    record NoOperation() implements SessionCommand {}

    /** The modes that a statement names; the others are null. {@code isolationLevel} is in lower case, such as {@code read committed}. */
    record TransactionModes(
            @Nullable String isolationLevel, @Nullable Boolean readOnly) {}
}
