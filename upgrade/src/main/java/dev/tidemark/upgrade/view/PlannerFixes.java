package dev.tidemark.upgrade.view;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.UserNames;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Recognizes the views that the release which stored them may have planned wrongly. Each condition errs towards true. */
final class PlannerFixes {
    private static final Pattern CAST_TO_NAME =
            Pattern.compile("(?i)::\\s*(pg_catalog\\.)?\"?name\\b|\\bas\\s+(pg_catalog\\.)?\"?name\"?\\s*\\)");

    /** Group 1 is the function, and group 2 is present if its first argument starts with a string literal. */
    private static final Pattern REGEX_CALL = Pattern.compile(
            "(?i)\\b(substring|regexp_(?:match|replace|count|substr|split_to_array))\"?\\s*\\((?:\\w*\\(|\\s)*+(e?['$])?");

    private static final Pattern FLOAT_LITERAL = Pattern.compile(
            "(?i)(\\b\\d[\\d.e]*|')[\\s)]*(::|as\\s)\\s*(float|real|double)|(float.|real|precision)\\s*['(]");

    private static final Pattern STRING_LITERAL = Pattern.compile("'[^']*+'");

    /** A pattern without these has no group, alternative or lazy quantifier. A backslash may stand for one of them. */
    private static final CharMatcher REGEX_CHOICES = CharMatcher.anyOf("(|?\\");

    private final ViewDefinition view;
    private final Set<String> textNames;

    private PlannerFixes(ViewDefinition view) {
        this.view = view;
        textNames = StatementParser.listNames(view.queryText());
    }

    static boolean mayAffectView(ViewDefinition view) {
        PlannerFixes fixes = new PlannerFixes(view);
        // A plan reads the columns of a system relation by their positions, which any release may change.
        return fixes.hasOperator(Plan.SystemScan.class::isInstance)
                || (view.plannerVersion() < 2 && fixes.mayNeedFixOfRelease6())
                || (view.plannerVersion() < 1
                        && (!Plans.readsTables(view.plan())
                                || fixes.mayNeedFixOfRelease4()
                                || (view.namedColumns() == null && fixes.mayNeedFixOfRelease3())));
    }

    /** Covers release 0.6.0: grouping sets, repeated volatile keys, window frames, the statement's time, and the {@code current_user} of release 0.4.0. */
    private boolean mayNeedFixOfRelease6() {
        return hasName("rollup|cube|grouping")
                || (hasName("over|within|order|group") && hasExpression(node -> Entropy.match(node) != null))
                || (hasName("over") && (hasName("ntile") || hasType(TypeKind.FLOAT8)))
                // Release 0.5.0 stored these calls with now(). A view without a creation would get that plan again.
                || (view.creation() != null && hasName("statement_timestamp|clock_timestamp|uuidv7"))
                || (view.creation() == null
                        && hasName("current_user|current_role|user")
                        && hasExpression(UserNames.SESSION::equals));
    }

    /** Covers release 0.4.0. The fix of a function matters because a plan holds its results for constant arguments. */
    private boolean mayNeedFixOfRelease4() {
        boolean convertsValues = hasType(TypeKind.BPCHAR)
                || hasOperator(Plan.Values.class::isInstance)
                || hasExpression(node -> node instanceof Expression.Call call && Casts.isImplicitCast(call));
        return hasName("collate|char|character|bpchar|age|make_interval|row")
                || hasType(TypeKind.NAME)
                || (hasName("jsonb?_build_object")
                        && FLOAT_LITERAL.matcher(view.queryText()).find())
                || CAST_TO_NAME.matcher(view.queryText()).find()
                || REGEX_CALL.matcher(view.queryText()).results().anyMatch(this::mayBeFolded)
                || (hasName("using|natural") && convertsValues)
                || (hasName("distinct|group") && hasOperator(Plan.FlatMap.class::isInstance))
                || hasOperator(node -> node instanceof Plan.Join && !Plans.readsTables(node))
                || hasOperator(node ->
                        node instanceof Plan.FlatMap call && call.function().equals(DeferredErrors.CATCH_FUNCTION))
                || hasExpression(PlannerFixes::isFixedExpression);
    }

    /** Covers release 0.3.0: subqueries, the order of rows, volatile calls, whole rows, and functions. */
    private boolean mayNeedFixOfRelease3() {
        return hasSubquery()
                || hasName("lateral|full|over|order|limit|offset|fetch|array|array_agg|string_agg|regclass|zone")
                || hasName(".*(json|random|uuid|regexp|timezone).*|to_(char|date|timestamp)|quote_.*|encode|substring")
                || hasType(TypeKind.BPCHAR)
                || hasType(TypeKind.JSONB)
                || hasOperator(node -> node instanceof Plan.FlatMap || node instanceof Plan.Ordinal)
                || (hasName("distinct") && hasOperator(Plan.TopK.class::isInstance));
    }

    /** {@code textCall} is a match of {@link #REGEX_CALL}. */
    private boolean mayBeFolded(MatchResult textCall) {
        String name = Ascii.toLowerCase(textCall.group(1));
        return textCall.group(2) != null
                || (hasPatternWithChoices(hasSubquery() ? 0 : textCall.start()) && mayCallRepeatedly(name))
                || !hasExpression(node ->
                        node instanceof Expression.Call call && call.function().startsWith(name));
    }

    private boolean hasSubquery() {
        return StatementParser.countQueryBlocks(view.queryText()) > 1;
    }

    private boolean hasPatternWithChoices(int startIndex) {
        return STRING_LITERAL
                .matcher(view.queryText().substring(startIndex))
                .results()
                .anyMatch(literal -> REGEX_CHOICES.matchesAnyOf(literal.group()));
    }

    /** Returns whether the plan may have kept one call of {@code name} and folded another. */
    private boolean mayCallRepeatedly(String name) {
        return hasSubquery()
                || view.dependencyIds().stream()
                        .anyMatch(id -> !hasOperator(node -> node instanceof Plan.Scan scan && scan.tableId() == id))
                || REGEX_CALL
                                .matcher(view.queryText())
                                .results()
                                .filter(call -> Ascii.equalsIgnoreCase(call.group(1), name))
                                .count()
                        > 1;
    }

    private static boolean isFixedExpression(Expression node) {
        return switch (node) {
            case Expression.IsNull test -> test.operand().type().kind() == TypeKind.RECORD;
            case Expression.Comparison comparison -> comparison.left().type().kind() == TypeKind.RECORD;
            case Expression.AnyComparison comparison ->
                comparison.left().type().isArray() || comparison.left().type().kind() == TypeKind.RECORD;
            // The argument of count(row) over an outer join.
            case Expression.Case choice ->
                choice.conditions().getFirst() instanceof Expression.IsNull
                        && choice.otherwise().equals(Expressions.TRUE);
            default -> false;
        };
    }

    private boolean hasName(String regularExpression) {
        return textNames.stream().anyMatch(Pattern.compile(regularExpression).asMatchPredicate());
    }

    private boolean hasType(TypeKind kind) {
        return hasExpression(node -> node.type().kind() == kind);
    }

    private boolean hasOperator(Predicate<Plan> predicate) {
        return Plans.containsNode(view.plan(), predicate);
    }

    private boolean hasExpression(Predicate<Expression> predicate) {
        return hasOperator(node -> Plans.listOwnExpressions(node).stream()
                .anyMatch(expression -> Expressions.containsNode(expression, predicate)));
    }
}
