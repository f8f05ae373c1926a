package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.parser.SqlParser.AssignmentContext;
import dev.tidemark.sql.parser.SqlParser.CopyContext;
import dev.tidemark.sql.parser.SqlParser.DataStatementContext;
import dev.tidemark.sql.parser.SqlParser.DeleteContext;
import dev.tidemark.sql.parser.SqlParser.ExplainContext;
import dev.tidemark.sql.parser.SqlParser.IdentifierContext;
import dev.tidemark.sql.parser.SqlParser.InsertContext;
import dev.tidemark.sql.parser.SqlParser.OnConflictContext;
import dev.tidemark.sql.parser.SqlParser.PlainStatementContext;
import dev.tidemark.sql.parser.SqlParser.PlannableContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.parser.SqlParser.ReturningContext;
import dev.tidemark.sql.parser.SqlParser.SubqueryContext;
import dev.tidemark.sql.parser.SqlParser.SubscribeContext;
import dev.tidemark.sql.parser.SqlParser.TruncateContext;
import dev.tidemark.sql.parser.SqlParser.UpdateContext;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.QueryNode;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds and classifies one statement that reads or writes rows. */
final class DataStatementBuilder {
    private static final Set<String> IGNORED_EXPLAIN_OPTIONS = Set.of("verbose", "costs", "summary", "buffers");

    private final QueryBuilder queries = new QueryBuilder();
    private final ExpressionBuilder expressions = queries.getExpressions();
    private boolean hasCommonWrite;

    ParsedStatement buildStatement(DataStatementContext context) {
        if (context instanceof TruncateContext truncate && truncate.RESTART() != null) {
            return new DefinitionBuilder()
                    .describeStatement(context, new Definition.TruncateAndRestart(buildTruncate(truncate)));
        }
        return classifyStatement(
                context,
                switch (context) {
                    case PlainStatementContext plain -> buildPlannable(plain.plannable());
                    case ExplainContext explain -> buildExplain(explain);
                    case SqlParser.DeclareContext declare -> buildDeclare(declare);
                    case CopyContext copy -> buildCopy(copy);
                    case TruncateContext truncate -> buildTruncate(truncate);
                    case SqlParser.SetConstraintsContext set ->
                        new DataStatement.SetConstraints(
                                set.qualifiedName().stream()
                                        .map(Tokens::getQualifiedName)
                                        .toList(),
                                set.DEFERRED() != null);
                    default -> buildSubscribe((SubscribeContext) context);
                });
    }

    private DataStatement buildDeclare(SqlParser.DeclareContext context) {
        if (context.BINARY() != null || (context.SCROLL() != null && context.NO() == null)) {
            throw SqlException.createUnsupported("a BINARY or SCROLL cursor");
        }
        return new DataStatement.Declare(
                Tokens.getName(context.identifier()), context.WITH() != null, queries.buildQuery(context.query()));
    }

    private static DataStatement.Truncate buildTruncate(TruncateContext context) {
        return new DataStatement.Truncate(
                context.qualifiedName().stream().map(Tokens::getQualifiedName).toList(), context.CASCADE() != null);
    }

    ParsedStatement buildStatement(PlannableContext context) {
        return classifyStatement(context, buildPlannable(context));
    }

    private ParsedStatement classifyStatement(ParserRuleContext context, DataStatement node) {
        String commandTag = switch (node) {
            case DataStatement.Select _ -> "SELECT";
            case DataStatement.Insert _ -> "INSERT 0";
            case DataStatement.Update _ -> "UPDATE";
            case DataStatement.Delete _ -> "DELETE";
            case DataStatement.Merge _ -> "MERGE";
            case DataStatement.Truncate _ -> "TRUNCATE TABLE";
            case DataStatement.Declare _ -> "DECLARE CURSOR";
            case DataStatement.SetConstraints _ -> "SET CONSTRAINTS";
            default -> context.getStart().getText().toUpperCase(Locale.ROOT);
        };
        return new ParsedStatement(
                Tokens.getSourceText(context.getStart(), context.getStop()),
                node,
                getKind(node),
                commandTag,
                expressions.getParameterCount());
    }

    private StatementKind getKind(DataStatement node) {
        return switch (node) {
            case DataStatement.Select _ -> hasCommonWrite ? StatementKind.READ_DEPENDENT_WRITE : StatementKind.QUERY;
            case DataStatement.CopyOut _, DataStatement.Declare _ -> StatementKind.QUERY;
            case DataStatement.Update _, DataStatement.Delete _, DataStatement.Merge _, DataStatement.Truncate _ ->
                StatementKind.READ_DEPENDENT_WRITE;
            case DataStatement.Insert insert ->
                insert.onConflict() != null || queries.readsRelation() || hasCommonWrite
                        ? StatementKind.READ_DEPENDENT_WRITE
                        : StatementKind.BLIND_WRITE;
            case DataStatement.CopyIn _, DataStatement.SetConstraints _ -> StatementKind.BLIND_WRITE;
            case DataStatement.Explain explain ->
                explain.analyze() ? getKind(explain.statement()) : StatementKind.QUERY;
            case DataStatement.Subscribe _ -> StatementKind.SUBSCRIBE;
        };
    }

    private DataStatement buildPlannable(PlannableContext context) {
        List<QueryNode.CommonTable> with = queries.buildWith(context.with(), write -> {
            hasCommonWrite = true;
            boolean returnsRows =
                    ((ParserRuleContext) write.getChild(0)).getRuleContext(ReturningContext.class, 0) != null;
            return QueryNode.of(new QueryNode.Write(buildWrite(List.of(), write), returnsRows));
        });
        return context.write() != null
                ? buildWrite(with, context.write())
                : new DataStatement.Select(
                        queries.buildQueryTail(with, context.queryTail()), expressions.buildOptional(context.asOf));
    }

    private DataStatement buildWrite(List<QueryNode.CommonTable> with, SqlParser.WriteContext context) {
        if (context.insert() != null) {
            InsertContext insert = context.insert();
            return new DataStatement.Insert(
                    buildTarget(with, insert),
                    Tokens.getNames(insert.nameList()),
                    insert.OVERRIDING() != null,
                    insert.query() == null ? null : queries.buildQuery(insert.query()),
                    expressions.buildOptional(insert.asOf),
                    buildOnConflict(insert.onConflict()));
        }
        if (context.update() != null) {
            UpdateContext update = context.update();
            return new DataStatement.Update(
                    buildTarget(with, update),
                    buildAssignments(update.assignment()),
                    queries.buildFromList(update.fromList()),
                    expressions.buildOptional(update.where()));
        }
        if (context.delete() != null) {
            DeleteContext delete = context.delete();
            return new DataStatement.Delete(
                    buildTarget(with, delete),
                    queries.buildFromList(delete.fromList()),
                    expressions.buildOptional(delete.where()));
        }
        SqlParser.MergeContext merge = context.merge();
        return new DataStatement.Merge(
                buildTarget(with, merge),
                queries.buildFromItem(merge.fromItem()),
                expressions.buildExpression(merge.expression()),
                merge.mergeClause().stream().map(this::buildMergeClause).toList());
    }

    private DataStatement.MergeClause buildMergeClause(SqlParser.MergeClauseContext context) {
        DataStatement.MergeMatch unmatched = context.SOURCE() != null
                ? DataStatement.MergeMatch.NOT_MATCHED_BY_SOURCE
                : DataStatement.MergeMatch.NOT_MATCHED_BY_TARGET;
        DataStatement.MergeAction action = context.action == null
                ? DataStatement.MergeAction.NOTHING
                : DataStatement.MergeAction.valueOf(SqlLexer.VOCABULARY.getSymbolicName(context.action.getType()));
        return new DataStatement.MergeClause(
                context.NOT() == null ? DataStatement.MergeMatch.MATCHED : unmatched,
                expressions.buildOptional(context.expression()),
                action,
                buildAssignments(context.assignment()),
                context.INSERT() == null
                        ? null
                        : new DataStatement.MergeInsert(
                                Tokens.getNames(context.nameList()),
                                context.OVERRIDING() != null,
                                expressions.buildList(context.expressionList())));
    }

    private DataStatement.Target buildTarget(List<QueryNode.CommonTable> with, ParserRuleContext write) {
        ReturningContext returning = write.getRuleContext(ReturningContext.class, 0);
        return new DataStatement.Target(
                with,
                Tokens.getQualifiedName(write.getRuleContext(QualifiedNameContext.class, 0)),
                Tokens.findName(write.getRuleContext(IdentifierContext.class, 0)),
                returning == null ? List.of() : queries.buildSelectList(returning.selectList()));
    }

    private DataStatement.@Nullable OnConflict buildOnConflict(@Nullable OnConflictContext context) {
        if (context == null) {
            return null;
        }
        SqlParser.ConflictTargetContext target = context.conflictTarget();
        List<SqlParser.IndexItemContext> items = target == null ? List.of() : target.indexItem();
        if (items.stream().anyMatch(item -> item.ASC() != null || item.DESC() != null || item.NULLS() != null)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, "a sort order is not allowed in ON CONFLICT clause");
        }
        return new DataStatement.OnConflict(
                items.stream()
                        .map(item -> DefinitionBuilder.buildIndexKey(item, expressions)
                                .value())
                        .toList(),
                target == null ? null : expressions.buildOptional(target.where()),
                Tokens.findName(context.identifier()),
                buildAssignments(context.assignment()),
                expressions.buildOptional(context.where()));
    }

    private List<DataStatement.Assignment> buildAssignments(List<AssignmentContext> contexts) {
        return contexts.stream()
                .map(context -> new DataStatement.Assignment(
                        context.nameList() != null
                                ? Tokens.getNames(context.nameList())
                                : List.of(Tokens.getName(context.identifier())),
                        context.nameList() != null,
                        expressions.buildExpression(context.expression())))
                .toList();
    }

    private DataStatement buildExplain(ExplainContext context) {
        Map<String, List<String>> options = Options.buildOptions(context.option());
        boolean analyze = Options.removeBoolean(options, "analyze", context.analyze != null);
        boolean timing = Options.removeBoolean(options, "timing", true);
        options.keySet().removeAll(IGNORED_EXPLAIN_OPTIONS);
        options.remove("format", List.of("text"));
        Options.checkEmpty(options, "EXPLAIN");
        return new DataStatement.Explain(buildPlannable(context.plannable()), analyze, timing);
    }

    private DataStatement buildCopy(CopyContext context) {
        if (context.stream == null) {
            throw SqlException.createUnsupported("COPY with a server-side file or program")
                    .getError()
                    .withHint("Use STDIN or STDOUT, or psql's \\copy.")
                    .toException();
        }
        Map<String, List<String>> options = Options.buildOptions(context.option());
        context.legacyCopyOption().forEach(option -> Options.addLegacyCopyOption(options, option));
        List<String> columnNames = Tokens.getNames(context.nameList());
        if (context.TO() != null) {
            return new DataStatement.CopyOut(
                    buildSource(context.subquery(), context.qualifiedName(), columnNames),
                    context.subquery() == null && columnNames.isEmpty()
                            ? Tokens.getQualifiedName(context.qualifiedName())
                            : null,
                    options);
        }
        if (context.subquery() != null) {
            throw Tokens.createSyntaxError("syntax error", context.direction);
        }
        return new DataStatement.CopyIn(Tokens.getQualifiedName(context.qualifiedName()), columnNames, options);
    }

    private DataStatement buildSubscribe(SubscribeContext context) {
        Map<String, List<String>> options = Options.buildOptions(context.option());
        List<String> slot = options.remove("slot");
        if (slot != null && slot.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "slot requires one name");
        }
        boolean snapshot = Options.removeBoolean(options, "snapshot", slot == null);
        boolean progress = Options.removeBoolean(options, "progress", false);
        Options.checkEmpty(options, "SUBSCRIBE");
        return new DataStatement.Subscribe(
                buildSource(context.subquery(), context.qualifiedName(), List.of()),
                snapshot,
                progress,
                expressions.buildOptional(context.asOf),
                expressions.buildOptional(context.upTo),
                slot == null ? null : slot.getFirst());
    }

    private QueryNode buildSource(
            @Nullable SubqueryContext subquery, QualifiedNameContext table, List<String> columnNames) {
        return subquery != null
                ? queries.buildQuery(subquery.query())
                : QueryNode.selectFrom(Tokens.getQualifiedName(table), columnNames);
    }
}
