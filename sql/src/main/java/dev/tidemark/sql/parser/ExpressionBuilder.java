package dev.tidemark.sql.parser;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.AndContext;
import dev.tidemark.sql.parser.SqlParser.ArrayContext;
import dev.tidemark.sql.parser.SqlParser.AtTimeZoneContext;
import dev.tidemark.sql.parser.SqlParser.BetweenContext;
import dev.tidemark.sql.parser.SqlParser.BinaryContext;
import dev.tidemark.sql.parser.SqlParser.CallContext;
import dev.tidemark.sql.parser.SqlParser.CaseContext;
import dev.tidemark.sql.parser.SqlParser.CastContext;
import dev.tidemark.sql.parser.SqlParser.CollateContext;
import dev.tidemark.sql.parser.SqlParser.ColumnContext;
import dev.tidemark.sql.parser.SqlParser.ComparisonContext;
import dev.tidemark.sql.parser.SqlParser.ContextValueContext;
import dev.tidemark.sql.parser.SqlParser.ExistsContext;
import dev.tidemark.sql.parser.SqlParser.ExpressionContext;
import dev.tidemark.sql.parser.SqlParser.ExpressionListContext;
import dev.tidemark.sql.parser.SqlParser.ExtractContext;
import dev.tidemark.sql.parser.SqlParser.InContext;
import dev.tidemark.sql.parser.SqlParser.IntervalLiteralContext;
import dev.tidemark.sql.parser.SqlParser.IsContext;
import dev.tidemark.sql.parser.SqlParser.IsDistinctContext;
import dev.tidemark.sql.parser.SqlParser.LikeContext;
import dev.tidemark.sql.parser.SqlParser.LiteralContext;
import dev.tidemark.sql.parser.SqlParser.NotContext;
import dev.tidemark.sql.parser.SqlParser.OperandContext;
import dev.tidemark.sql.parser.SqlParser.ParenthesizedContext;
import dev.tidemark.sql.parser.SqlParser.PlainExpressionContext;
import dev.tidemark.sql.parser.SqlParser.PositionContext;
import dev.tidemark.sql.parser.SqlParser.PostfixCastContext;
import dev.tidemark.sql.parser.SqlParser.PrefixContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.parser.SqlParser.QuantifierContext;
import dev.tidemark.sql.parser.SqlParser.RowContext;
import dev.tidemark.sql.parser.SqlParser.ScalarSubqueryContext;
import dev.tidemark.sql.parser.SqlParser.SliceContext;
import dev.tidemark.sql.parser.SqlParser.SubqueryContext;
import dev.tidemark.sql.parser.SqlParser.SubscriptContext;
import dev.tidemark.sql.parser.SqlParser.SubstringContext;
import dev.tidemark.sql.parser.SqlParser.TrimContext;
import dev.tidemark.sql.parser.SqlParser.TypedLiteralContext;
import dev.tidemark.sql.parser.SqlParser.WhereContext;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.value.TypeNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Builds the syntax trees of expressions. One instance serves one statement. */
final class ExpressionBuilder {

    private final QueryBuilder queries;
    private int parameterCount;
    private int depth;

    ExpressionBuilder(QueryBuilder queries) {
        this.queries = queries;
    }

    int getParameterCount() {
        return parameterCount;
    }

    List<ExpressionNode> buildList(@Nullable ExpressionListContext context) {
        return context == null ? List.of() : buildAll(context.expression());
    }

    private List<ExpressionNode> buildAll(List<ExpressionContext> contexts) {
        List<ExpressionNode> nodes = new ArrayList<>(contexts.size());
        for (ExpressionContext context : contexts) {
            nodes.add(buildExpression(context));
        }
        return nodes;
    }

    @Nullable
    ExpressionNode buildOptional(@Nullable ParserRuleContext context) {
        return switch (context) {
            case null -> null;
            case WhereContext where -> buildExpression(where.expression());
            case OperandContext operand -> buildOperand(operand);
            default -> buildExpression((ExpressionContext) context);
        };
    }

    ExpressionNode buildExpression(ExpressionContext context) {
        if (context instanceof PlainExpressionContext plain) {
            return buildOperand(plain.operand());
        }
        increaseDepth();
        ExpressionNode node = buildPredicate(context);
        depth--;
        return node;
    }

    ExpressionNode buildOperand(OperandContext context) {
        increaseDepth();
        ExpressionNode node = buildValue(context);
        depth--;
        return node;
    }

    private void increaseDepth() {
        if (++depth > Limits.MAX_NESTING_DEPTH) {
            throw DepthLimitedParser.createNestingError();
        }
    }

    private ExpressionNode buildPredicate(ExpressionContext context) {
        return switch (context) {
            case ComparisonContext comparison -> {
                if (comparison.left instanceof ComparisonContext) {
                    throw Tokens.createSyntaxError("syntax error", comparison.operator);
                }
                ExpressionNode left = buildExpression(comparison.left);
                yield comparison.right instanceof PlainExpressionContext right
                        ? buildBinary(getSymbol(comparison.operator), left, right.operand(), comparison.operator)
                        : new ExpressionNode.Binary(
                                getSymbol(comparison.operator),
                                left,
                                buildExpression(comparison.right),
                                Tokens.getPosition(comparison.operator));
            }
            case NotContext not -> new ExpressionNode.Not(buildExpression(not.expression()), false);
            case BetweenContext between ->
                negateIf(
                        between.NOT() != null,
                        new ExpressionNode.Between(
                                buildExpression(between.expression()),
                                buildOperand(between.lower),
                                buildOperand(between.upper),
                                between.SYMMETRIC() != null));
            case InContext in -> negateIf(in.NOT() != null, buildIn(in));
            case LikeContext like -> buildLike(like);
            case IsDistinctContext test ->
                negateIf(
                        test.NOT() == null,
                        new ExpressionNode.NotDistinct(buildExpression(test.left), buildExpression(test.right)));
            case IsContext test -> buildTest(test);
            default -> buildConnective(context);
        };
    }

    /** Flattens a chain of AND or of OR without recursion, so its length does not count as nesting. */
    private ExpressionNode buildConnective(ExpressionContext context) {
        List<ExpressionContext> operands = new ArrayList<>();
        ExpressionContext rest = context;
        while (rest.getClass() == context.getClass()) {
            operands.add(rest.getRuleContext(ExpressionContext.class, 1));
            rest = rest.getRuleContext(ExpressionContext.class, 0);
        }
        operands.add(rest);
        return new ExpressionNode.Connective(context instanceof AndContext, buildAll(operands.reversed()));
    }

    private ExpressionNode buildIn(InContext context) {
        ExpressionNode operand = buildExpression(context.expression());
        List<ExpressionNode> elements = context.subquery() != null
                ? List.of(buildSubquery(context.subquery()))
                : buildList(context.expressionList());
        return elements.size() == 1 && elements.getFirst() instanceof ExpressionNode.Subquery subquery
                ? new ExpressionNode.Quantified("=", operand, subquery, false)
                : new ExpressionNode.InList(operand, elements);
    }

    private ExpressionNode buildLike(LikeContext context) {
        boolean isSimilar = context.SIMILAR() != null;
        String operator =
                (context.NOT() != null ? "!" : "") + (isSimilar ? "~" : context.ILIKE() != null ? "~~*" : "~~");
        ExpressionNode operand = buildExpression(context.expression());
        if (!isSimilar && context.escape == null) {
            return buildBinary(operator, operand, context.pattern, context.pattern.getStart());
        }
        ExpressionNode pattern = createCall(
                isSimilar ? "similar_to_escape" : "like_escape",
                context,
                buildOperand(context.pattern),
                buildOptional(context.escape));
        return new ExpressionNode.Binary(operator, operand, pattern, Tokens.getPosition(context.pattern.getStart()));
    }

    private ExpressionNode buildTest(IsContext context) {
        ExpressionNode operand = buildExpression(context.expression());
        boolean negated = context.NOT() != null || context.NOTNULL() != null;
        return switch (context.test.getType()) {
            case SqlLexer.TRUE, SqlLexer.FALSE ->
                negateIf(negated, new ExpressionNode.IsTruthValue(operand, context.TRUE() != null));
            case SqlLexer.UNKNOWN -> negateIf(negated, new ExpressionNode.IsTruthValue(operand, null));
            default -> new ExpressionNode.IsNull(operand, negated);
        };
    }

    private ExpressionNode buildValue(OperandContext context) {
        return switch (context) {
            case LiteralContext literal -> buildLiteral(literal.token);
            case SqlParser.WholeRowContext row ->
                new ExpressionNode.ColumnReference(
                        Tokens.getName(row.identifier()),
                        ExpressionNode.ColumnReference.WHOLE_ROW,
                        Tokens.getPosition(row.getStart()));
            case ColumnContext column -> buildColumn(column.qualifiedName());
            case BinaryContext binary ->
                buildBinary(getSymbol(binary.operator), buildOperand(binary.left), binary.right, binary.operator);
            case PrefixContext prefix -> buildPrefix(prefix);
            case ParenthesizedContext list when list.otherPeriod != null -> buildOverlaps(list);
            case ParenthesizedContext list -> {
                List<ExpressionNode> elements = buildList(list.expressionList(0));
                yield elements.size() == 1 ? elements.getFirst() : new ExpressionNode.RowConstructor(elements);
            }
            case RowContext row -> new ExpressionNode.RowConstructor(buildList(row.expressionList()));
            case CallContext call -> buildCall(call);
            case PostfixCastContext cast ->
                new ExpressionNode.Cast(buildOperand(cast.operand()), TypeBuilder.buildType(cast.typeName()));
            case CastContext cast ->
                new ExpressionNode.Cast(buildExpression(cast.expression()), TypeBuilder.buildType(cast.typeName()));
            case TypedLiteralContext literal ->
                new ExpressionNode.Cast(
                        buildLiteral(literal.STRING().getSymbol()), TypeBuilder.buildLiteralType(literal.simpleType()));
            case IntervalLiteralContext literal -> buildInterval(literal);
            case ScalarSubqueryContext subquery -> buildSubquery(subquery.subquery());
            case ExistsContext exists ->
                new ExpressionNode.Exists(queries.buildQuery(exists.subquery().query()));
            case ArrayContext array ->
                array.subquery() != null
                        ? new ExpressionNode.ArraySubquery(
                                queries.buildQuery(array.subquery().query()))
                        : new ExpressionNode.ArrayConstructor(buildList(array.expressionList()));
            case SubscriptContext subscript
            when subscript.operand() instanceof PostfixCastContext cast
                    && cast.typeName().ARRAY() != null ->
                throw Tokens.createSyntaxError(
                        "syntax error", subscript.expression().getStart());
            case SubscriptContext subscript ->
                new ExpressionNode.Subscript(
                        buildContainer(subscript.operand()), buildExpression(subscript.expression()));
            case SliceContext slice ->
                new ExpressionNode.Slice(
                        buildContainer(slice.operand()), buildOptional(slice.lower), buildOptional(slice.upper));
            case CaseContext choice ->
                new ExpressionNode.Case(
                        buildOptional(choice.subject),
                        buildAll(choice.conditions),
                        buildAll(choice.results),
                        buildOptional(choice.otherwise));
            case CollateContext collate -> {
                Collations.checkCollation(collate);
                yield new ExpressionNode.Collate(buildOperand(collate.operand()));
            }
            default -> buildKeywordCall(context);
        };
    }

    /** Without parentheses, a subscript after a slice selects from a second dimension. */
    private ExpressionNode buildContainer(OperandContext context) {
        if (context instanceof SliceContext) {
            throw SqlException.createUnsupported("a multidimensional array");
        }
        return buildOperand(context);
    }

    private ExpressionNode buildOverlaps(ParenthesizedContext context) {
        List<ExpressionNode> endpoints = new ArrayList<>();
        for (ExpressionListContext period : context.expressionList()) {
            if (period.expression().size() != 2) {
                throw Tokens.createSyntaxError("each side of OVERLAPS must have two values", period.getStart());
            }
            endpoints.addAll(buildList(period));
        }
        return createCall("overlaps", context, endpoints.toArray(new ExpressionNode[0]));
    }

    /** Builds the functions whose arguments the standard separates by keywords. */
    private ExpressionNode buildKeywordCall(OperandContext context) {
        return switch (context) {
            case AtTimeZoneContext zone ->
                createCall("timezone", context, buildOperand(zone.right), buildOperand(zone.left));
            case PositionContext position ->
                createCall("position", context, buildOperand(position.haystack), buildOperand(position.needle));
            case ExtractContext extract ->
                createCall(
                        "extract",
                        context,
                        extract.STRING() != null
                                ? buildLiteral(extract.STRING().getSymbol())
                                : createString(Tokens.getName(extract.identifier())),
                        buildExpression(extract.expression()));
            case SubstringContext substring -> {
                List<@Nullable ExpressionNode> arguments = new ArrayList<>(buildList(substring.expressionList()));
                arguments.add(
                        substring.from == null && substring.length != null
                                ? new ExpressionNode.Literal(1L, SqlType.INT4)
                                : buildOptional(substring.from));
                arguments.add(buildOptional(substring.length));
                yield createCall("substring", context, arguments.toArray(new ExpressionNode[0]));
            }
            case TrimContext trim -> {
                List<ExpressionNode> arguments = new ArrayList<>(buildList(trim.operands));
                if (trim.FROM() != null) {
                    arguments.addAll(0, buildList(trim.source));
                }
                yield createCall(
                        trim.LEADING() != null ? "ltrim" : trim.TRAILING() != null ? "rtrim" : "btrim",
                        context,
                        arguments.toArray(new ExpressionNode[0]));
            }
            case ContextValueContext value -> buildContextValue(value);
            case QuantifierContext _ ->
                throw SqlException.createUnsupported("ANY or ALL other than as the whole right operand of an operator");
            default -> throw Tokens.createSyntaxError("syntax error", context.getStart());
        };
    }

    private static ExpressionNode buildContextValue(ContextValueContext context) {
        ExpressionNode call = createCall(
                switch (context.name.getType()) {
                    case SqlLexer.USER, SqlLexer.CURRENT_ROLE -> "current_user";
                    case SqlLexer.CURRENT_CATALOG -> "current_database";
                    default -> Tokens.getName(context);
                },
                context);
        if (context.INTEGER() == null) {
            return call;
        }
        String typeName = switch (context.name.getType()) {
            case SqlLexer.CURRENT_TIMESTAMP -> "timestamptz";
            case SqlLexer.LOCALTIMESTAMP -> "timestamp";
            case SqlLexer.LOCALTIME -> "time";
            default ->
                throw Tokens.createSyntaxError("syntax error", context.INTEGER().getSymbol());
        };
        return new ExpressionNode.Cast(
                call,
                TypeNames.resolveType(
                        typeName,
                        List.of(Tokens.parseSaturatedInt(context.INTEGER().getText()))));
    }

    private static ExpressionNode buildInterval(IntervalLiteralContext context) {
        String amount = StringLiterals.decodeString(context.STRING().getSymbol());
        if (!amount.matches("[+-]?\\d+")) {
            throw SqlException.createUnsupported("an interval qualifier on a value other than an integer");
        }
        return new ExpressionNode.Cast(
                createString(amount + " " + Tokens.getName(context.intervalUnit())), SqlType.INTERVAL);
    }

    private ExpressionNode buildBinary(String operator, ExpressionNode left, OperandContext right, Token location) {
        if (right instanceof QuantifierContext quantifier) {
            return new ExpressionNode.Quantified(
                    operator,
                    left,
                    quantifier.subquery() != null
                            ? buildSubquery(quantifier.subquery())
                            : buildExpression(quantifier.expression()),
                    quantifier.ALL() != null);
        }
        return new ExpressionNode.Binary(operator, left, buildOperand(right), Tokens.getPosition(location));
    }

    private ExpressionNode buildPrefix(PrefixContext context) {
        ExpressionNode operand = buildOperand(context.operand());
        if (context.MINUS() != null && operand instanceof ExpressionNode.Literal literal) {
            // The sign is part of the literal, and so decides its type, even across parentheses.
            if (literal.value() instanceof Long value) {
                return Tokens.parseNumber(BigDecimal.valueOf(value).negate().toString(), true);
            }
            if (literal.value() instanceof BigDecimal value) {
                return Tokens.parseNumber(
                        value.negate().toString(), CharMatcher.anyOf(".eE").matchesNoneOf(context.getText()));
            }
        }
        return new ExpressionNode.Prefix(context.operator.getText(), operand, Tokens.getPosition(context.operator));
    }

    private ExpressionNode buildLiteral(Token token) {
        return switch (token.getType()) {
            case SqlLexer.INTEGER, SqlLexer.DECIMAL ->
                Tokens.parseNumber(token.getText(), token.getType() == SqlLexer.INTEGER);
            case SqlLexer.STRING -> createString(StringLiterals.decodeString(token));
            case SqlLexer.TRUE, SqlLexer.FALSE ->
                new ExpressionNode.Literal(token.getType() == SqlLexer.TRUE, SqlType.BOOLEAN);
            case SqlLexer.NULL -> new ExpressionNode.Literal(null, SqlType.UNKNOWN);
            case SqlLexer.DEFAULT -> new ExpressionNode.Default();
            default -> {
                int number = Tokens.parseSaturatedInt(token.getText().substring(1));
                if (number < 1 || number > Limits.MAX_PARAMETER_COUNT) {
                    throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
                }
                parameterCount = Math.max(parameterCount, number);
                yield new ExpressionNode.ParameterReference(number - 1);
            }
        };
    }

    private ExpressionNode buildCall(CallContext context) {
        ExpressionNode.Call call = new ExpressionNode.Call(
                Tokens.getFunctionName(context.functionName()),
                buildList(context.expressionList()),
                context.star != null,
                context.DISTINCT() != null,
                queries.buildOrder(context.groupOrder != null ? context.groupOrder : context.order),
                buildOptional(context.where()));
        if (context.groupOrder == null) {
            return context.OVER() == null ? call : queries.getWindows().buildCall(call, context);
        }
        if (context.OVER() != null) {
            throw SqlException.createUnsupported("OVER for an ordered-set aggregate");
        }
        if (context.order != null || call.distinct()) {
            throw Tokens.createSyntaxError(
                    "cannot use DISTINCT or a second ORDER BY with WITHIN GROUP", context.getStart());
        }
        return new ExpressionNode.OrderedSetCall(call);
    }

    private static ExpressionNode buildColumn(QualifiedNameContext context) {
        List<String> parts = Tokens.getNames(context.identifier());
        return new ExpressionNode.ColumnReference(
                parts.size() == 1 ? null : parts.get(parts.size() - 2),
                parts.getLast(),
                Tokens.getPosition(context.getStart()));
    }

    private ExpressionNode buildSubquery(SubqueryContext context) {
        return new ExpressionNode.Subquery(queries.buildQuery(context.query()));
    }

    /** Null {@code arguments} are omitted. */
    private static ExpressionNode createCall(
            String name, ParserRuleContext context, @Nullable ExpressionNode... arguments) {
        List<ExpressionNode> present = new ArrayList<>();
        for (ExpressionNode argument : arguments) {
            if (argument != null) {
                present.add(argument);
            }
        }
        return ExpressionNode.Call.of(name, present, Tokens.getPosition(context.getStart()));
    }

    private static ExpressionNode createString(String value) {
        return new ExpressionNode.Literal(value, SqlType.UNKNOWN);
    }

    private static String getSymbol(Token operator) {
        return operator.getType() == SqlLexer.NOT_EQUAL ? "<>" : operator.getText();
    }

    private static ExpressionNode negateIf(boolean negated, ExpressionNode operand) {
        return negated ? new ExpressionNode.Not(operand, true) : operand;
    }
}
