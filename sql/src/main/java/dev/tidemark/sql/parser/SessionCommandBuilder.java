package dev.tidemark.sql.parser;

import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.BeginContext;
import dev.tidemark.sql.parser.SqlParser.CloseContext;
import dev.tidemark.sql.parser.SqlParser.CommitContext;
import dev.tidemark.sql.parser.SqlParser.DeallocateContext;
import dev.tidemark.sql.parser.SqlParser.DiscardContext;
import dev.tidemark.sql.parser.SqlParser.ExecuteContext;
import dev.tidemark.sql.parser.SqlParser.IdentifierContext;
import dev.tidemark.sql.parser.SqlParser.PrepareContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.parser.SqlParser.RefreshContext;
import dev.tidemark.sql.parser.SqlParser.ReleaseContext;
import dev.tidemark.sql.parser.SqlParser.ResetContext;
import dev.tidemark.sql.parser.SqlParser.RollbackContext;
import dev.tidemark.sql.parser.SqlParser.SavepointContext;
import dev.tidemark.sql.parser.SqlParser.SessionCommandContext;
import dev.tidemark.sql.parser.SqlParser.SetContext;
import dev.tidemark.sql.parser.SqlParser.SetTransactionContext;
import dev.tidemark.sql.parser.SqlParser.SettingAssignmentContext;
import dev.tidemark.sql.parser.SqlParser.SettingNameContext;
import dev.tidemark.sql.parser.SqlParser.ShowContext;
import dev.tidemark.sql.parser.SqlParser.TransactionModeContext;
import dev.tidemark.sql.parser.SqlParser.TransactionModesContext;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.value.DateTimeFormats;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the statements that a session executes by itself. */
final class SessionCommandBuilder {
    private static final Set<String> DISCARD_TARGETS = Set.of("plans", "sequences", "temp", "temporary");

    private SessionCommandBuilder() {}

    static ParsedStatement buildStatement(SessionCommandContext context) {
        SessionCommand command = buildCommand(context);
        String commandTag = switch (command) {
            case SessionCommand.Begin _ ->
                context.getStart().getType() == SqlLexer.START ? "START TRANSACTION" : "BEGIN";
            case SessionCommand.Commit _ -> "COMMIT";
            case SessionCommand.Rollback _, SessionCommand.RollbackToSavepoint _ -> "ROLLBACK";
            case SessionCommand.Deallocate deallocate -> deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
            case SessionCommand.Close close -> close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
            case SessionCommand.Discard _ ->
                "DISCARD " + context.getStop().getText().toUpperCase(Locale.ROOT);
            default ->
                switch (context) {
                    case RefreshContext _ -> "REFRESH MATERIALIZED VIEW";
                    case SqlParser.SetOwnerContext set ->
                        "ALTER "
                                + DefinitionBuilder.getObjectKind(set)
                                        .toString()
                                        .toUpperCase(Locale.ROOT);
                    default -> context.getStart().getText().toUpperCase(Locale.ROOT);
                };
        };
        return new ParsedStatement(
                Tokens.getSourceText(context.getStart(), context.getStop()),
                command,
                StatementKind.SESSION,
                commandTag,
                0);
    }

    private static SessionCommand buildCommand(SessionCommandContext context) {
        String name = Tokens.findName(context.getRuleContext(IdentifierContext.class, 0));
        return switch (context) {
            case BeginContext begin -> new SessionCommand.Begin(buildModes(begin.transactionModes()));
            case CommitContext commit -> new SessionCommand.Commit(commit.CHAIN() != null && commit.NO() == null);
            case RollbackContext rollback ->
                name != null
                        ? new SessionCommand.RollbackToSavepoint(name)
                        : new SessionCommand.Rollback(rollback.CHAIN() != null && rollback.NO() == null);
            case SavepointContext savepoint -> new SessionCommand.Savepoint(Tokens.getName(savepoint.identifier()));
            case ReleaseContext release -> new SessionCommand.ReleaseSavepoint(Tokens.getName(release.identifier()));
            case SetTransactionContext set ->
                new SessionCommand.SetTransaction(buildModes(set.transactionModes()), set.CHARACTERISTICS() != null);
            case SqlParser.SetSnapshotContext set ->
                new SessionCommand.ImportSnapshot(
                        StringLiterals.decodeString(set.STRING().getSymbol()));
            case SetContext set -> buildSet(set);
            case SqlParser.SetRoleContext set ->
                new SessionCommand.SetSetting(
                        "role",
                        name != null
                                ? name
                                : StringLiterals.decodeString(set.STRING().getSymbol()),
                        set.local != null);
            case SqlParser.SetOwnerContext set ->
                new SessionCommand.SetOwner(new SessionCommand.CheckRelations(
                        List.of(Tokens.getQualifiedName(set.qualifiedName())),
                        set.TABLE() != null ? null : DefinitionBuilder.getObjectKind(set)));
            case ResetContext reset ->
                reset.settingName().ALL() != null
                        ? new SessionCommand.ResetAll()
                        : new SessionCommand.SetSetting(getSettingName(reset.settingName()), null, false);
            case ShowContext show -> new SessionCommand.Show(getSettingName(show.settingName()));
            case PrepareContext prepare ->
                new SessionCommand.Prepare(
                        Tokens.getName(prepare.identifier()),
                        prepare.typeName().stream()
                                .map(type -> TypeBuilder.buildType(type).withoutModifiers())
                                .toList(),
                        new DataStatementBuilder().buildStatement(prepare.plannable()));
            case ExecuteContext execute ->
                new SessionCommand.Execute(
                        Tokens.getName(execute.identifier()),
                        new QueryBuilder().getExpressions().buildList(execute.expressionList()));
            case DeallocateContext _ -> new SessionCommand.Deallocate(name);
            case CloseContext _ -> new SessionCommand.Close(name);
            case SqlParser.FetchContext fetch ->
                new SessionCommand.Fetch(Tokens.getName(fetch.identifier()), getRowCount(fetch));
            case DiscardContext _ -> {
                if (name != null && !DISCARD_TARGETS.contains(name)) {
                    throw Tokens.createSyntaxError("syntax error", context.getStop());
                }
                yield new SessionCommand.Discard(name);
            }
            case RefreshContext refresh ->
                new SessionCommand.CheckRelations(
                        List.of(Tokens.getQualifiedName(refresh.qualifiedName())),
                        Definition.ObjectKind.MATERIALIZED_VIEW);
            case SqlParser.VacuumContext vacuum ->
                new SessionCommand.CheckRelations(
                        vacuum.qualifiedName().stream()
                                .map(Tokens::getQualifiedName)
                                .toList(),
                        null);

            default -> new SessionCommand.NoOperation();
        };
    }

    private static long getRowCount(SqlParser.FetchContext fetch) {
        if (fetch.INTEGER() == null) {
            return fetch.ALL() == null ? 1 : Long.MAX_VALUE;
        }
        long rowCount = (Long) ValueFormats.parseText(fetch.INTEGER().getText(), SqlType.INT8, ZoneOffset.UTC);
        if (rowCount == 0) {
            throw SqlException.createUnsupported("FETCH 0, which repeats the current row,");
        }
        return rowCount;
    }

    private static SessionCommand buildSet(SetContext context) {
        boolean local = context.local != null;
        if (context.ZONE() != null) {
            return new SessionCommand.SetSetting("timezone", getTimeZone(context.timeZone()), local);
        }
        if (context.NAMES() != null) {
            return new SessionCommand.SetSetting(
                    "client_encoding",
                    StringLiterals.decodeString(context.STRING().getSymbol()),
                    local);
        }
        return new SessionCommand.SetSetting(
                getSettingName(context.settingAssignment().qualifiedName()),
                getSettingValue(context.settingAssignment()),
                local);
    }

    /** An interval counts east of Greenwich, and the POSIX form that it becomes counts west. */
    private static @Nullable String getTimeZone(SqlParser.TimeZoneContext context) {
        if (context.INTERVAL() == null) {
            return context.optionValue() == null ? null : Options.getValue(context.optionValue());
        }
        String text = StringLiterals.decodeString(context.STRING().getSymbol());
        Interval interval = (Interval) ValueFormats.parseText(text, SqlType.INTERVAL, ZoneOffset.UTC);
        if (interval.months() != 0 || interval.days() != 0 || Math.abs(interval.micros()) >= Interval.MICROS_PER_DAY) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "time zone interval \"" + text + "\" must be shorter than a day");
        }
        int seconds = (int) (interval.micros() / DateTimes.MICROS_PER_SECOND);
        return "<" + DateTimeFormats.appendOffset(new StringBuilder(), seconds, false) + ">"
                + DateTimeFormats.appendOffset(new StringBuilder(), -seconds, false);
    }

    static @Nullable String getSettingValue(SettingAssignmentContext context) {
        return context.DEFAULT() != null
                ? null
                : context.optionValue().stream().map(Options::getValue).collect(Collectors.joining(", "));
    }

    static String getSettingName(QualifiedNameContext context) {
        return String.join(".", Tokens.getNames(context.identifier())).toLowerCase(Locale.ROOT);
    }

    private static String getSettingName(SettingNameContext context) {
        if (context.qualifiedName() != null) {
            return getSettingName(context.qualifiedName());
        }
        return switch (context.getStart().getType()) {
            case SqlLexer.TIME -> "timezone";
            case SqlLexer.TRANSACTION -> "transaction_isolation";
            case SqlLexer.SESSION -> "session_authorization";
            default -> "all";
        };
    }

    private static SessionCommand.TransactionModes buildModes(TransactionModesContext context) {
        String isolationLevel = null;
        Boolean readOnly = null;
        for (TransactionModeContext mode : context.transactionMode()) {
            if (mode.isolationLevel() != null) {
                isolationLevel = mode.isolationLevel().children.stream()
                        .map(word -> word.getText().toLowerCase(Locale.ROOT))
                        .collect(Collectors.joining(" "));
            } else if (mode.READ() != null) {
                readOnly = mode.ONLY() != null;
            }
        }
        return new SessionCommand.TransactionModes(isolationLevel, readOnly);
    }
}
