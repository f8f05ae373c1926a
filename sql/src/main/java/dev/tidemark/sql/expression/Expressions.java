package dev.tidemark.sql.expression;

import dev.tidemark.core.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects and rewrites expression trees.  */
public final class Expressions {
    public static final Expression TRUE = new Expression.Constant(true, SqlType.BOOLEAN);
    public static final Expression FALSE = new Expression.Constant(false, SqlType.BOOLEAN);

    public static final String STARTS_WITH = "starts_with(text,text)";
    private static final Set<String> PREFIX_TESTS = Set.of(STARTS_WITH, "^@(text,text)");

    /** These return an operand or a part of one, so their type follows from the operands. */
    private static final Set<String> SELECTING_FUNCTIONS = Set.of(
            "$greatest(record)",
            "$least(record)",
            "$nullif(any,any)",
            "$subscript(anyarray,int4,int4)",
            "$slice(anyarray,int4,int4)");

    private Expressions() {}

    public static List<Expression> getChildren(Expression expression) {
        return switch (expression) {
            case Expression.Call call -> call.arguments();
            case Expression.Comparison comparison -> List.of(comparison.left(), comparison.right());
            case Expression.AnyComparison comparison -> List.of(comparison.left(), comparison.array());
            case Expression.IsNull test -> List.of(test.operand());
            case Expression.Not not -> List.of(not.operand());
            case Expression.And and -> and.operands();
            case Expression.Or or -> or.operands();
            case Expression.Case choice ->
                Stream.of(choice.conditions(), choice.results(), List.of(choice.otherwise()))
                        .flatMap(List::stream)
                        .toList();
            case Expression.Coalesce coalesce -> coalesce.operands();
            case Expression.Tuple tuple -> tuple.elements();
            case Expression.Raise raise -> raise.detail() == null ? List.of() : List.of(raise.detail());
            case Expression.Column _, Expression.Constant _, Expression.Parameter _ -> List.of();
        };
    }

    /** Replaces each direct child. Returns {@code expression} itself if {@code mapper} returns every child itself. */
    public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
        List<Expression> children = getChildren(expression);
        Expression[] mapped = null;
        for (int index = 0; index < children.size(); index++) {
            Expression child = mapper.apply(children.get(index));
            if (child != children.get(index)) {
                if (mapped == null) {
                    mapped = children.toArray(new Expression[0]);
                }
                mapped[index] = child;
            }
        }
        return mapped == null ? expression : replaceChildren(expression, List.of(mapped));
    }

    private static Expression replaceChildren(Expression expression, List<Expression> children) {
        Expression first = children.getFirst();
        return switch (expression) {
            case Expression.Call call -> new Expression.Call(call.function(), children, call.type());
            case Expression.Comparison comparison ->
                new Expression.Comparison(comparison.operator(), first, children.getLast());
            case Expression.AnyComparison comparison ->
                new Expression.AnyComparison(comparison.operator(), first, children.getLast());
            case Expression.IsNull _ -> new Expression.IsNull(first);
            case Expression.Not _ -> new Expression.Not(first);
            case Expression.And _ -> new Expression.And(children);
            case Expression.Or _ -> new Expression.Or(children);
            case Expression.Case choice -> {
                int count = choice.conditions().size();
                yield new Expression.Case(
                        children.subList(0, count), children.subList(count, 2 * count), children.getLast());
            }
            case Expression.Coalesce coalesce -> new Expression.Coalesce(children, coalesce.type());
            case Expression.Tuple tuple -> new Expression.Tuple(children, tuple.type());
            case Expression.Raise raise -> new Expression.Raise(raise.error(), first, raise.type());
            case Expression.Column _, Expression.Constant _, Expression.Parameter _ -> expression;
        };
    }

    /** Applies {@code rule} to every node, children first. The result of {@code rule} is not visited again. */
    public static Expression rewrite(Expression expression, UnaryOperator<Expression> rule) {
        return rule.apply(mapChildren(expression, child -> rewrite(child, rule)));
    }

    /** Returns whether any node, the root included, satisfies {@code predicate}. */
    public static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
        if (predicate.test(expression)) {
            return true;
        }
        for (Expression child : getChildren(expression)) {
            if (containsNode(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Passes every node to {@code visitor}, parents first. */
    public static void visitNodes(Expression expression, Consumer<Expression> visitor) {
        visitor.accept(expression);
        for (Expression child : getChildren(expression)) {
            visitNodes(child, visitor);
        }
    }

    /** Returns the indexes of the input columns that {@code expression} reads. */
    public static BitSet collectColumns(Expression expression) {
        BitSet columns = new BitSet();
        visitNodes(expression, node -> {
            if (node instanceof Expression.Column column) {
                columns.set(column.index());
            }
        });
        return columns;
    }

    public static Expression remapColumns(Expression expression, IntUnaryOperator mapping) {
        return rewrite(
                expression,
                node -> node instanceof Expression.Column column
                        ? new Expression.Column(mapping.applyAsInt(column.index()), column.type())
                        : node);
    }

    /** Replaces each column by the element of {@code replacements} at its index. */
    public static Expression substituteColumns(Expression expression, List<Expression> replacements) {
        return rewrite(
                expression, node -> node instanceof Expression.Column column ? replacements.get(column.index()) : node);
    }

    /** Returns the operands of nested conjunctions. A {@code null} or TRUE predicate has none. */
    public static List<Expression> splitConjuncts(@Nullable Expression predicate) {
        if (predicate == null || predicate.equals(TRUE)) {
            return List.of();
        }
        if (predicate instanceof Expression.And and) {
            return and.operands().stream()
                    .flatMap(operand -> splitConjuncts(operand).stream())
                    .toList();
        }
        return List.of(predicate);
    }

    /** Returns the conjunction of {@code conjuncts}, which is {@link #TRUE} if there are none. */
    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> TRUE;
            case 1 -> conjuncts.getFirst();
            default -> new Expression.And(List.copyOf(conjuncts));
        };
    }

    /** Returns {@code value} if {@code condition} is absent or true, and otherwise NULL without evaluating it. */
    public static Expression applyIf(@Nullable Expression condition, Expression value) {
        return condition == null
                ? value
                : new Expression.Case(List.of(condition), List.of(value), new Expression.Constant(null, value.type()));
    }

    /** Removes the outer casts that do not change the value, such as that from integer to bigint. */
    public static Expression stripRelabeling(Expression expression) {
        return expression instanceof Expression.Call call && call.function().equals(Intrinsics.RELABEL)
                ? stripRelabeling(call.arguments().getFirst())
                : expression;
    }

    /** Returns whether two conditions that cannot fail are equal apart from their types, which widening a column changes. */
    public static boolean isSameTest(Expression left, Expression right) {
        return eraseTypes(left).equals(eraseTypes(right));
    }

    private static Expression eraseTypes(Expression expression) {
        return rewrite(expression, node -> switch (node) {
            case Expression.Column column -> new Expression.Column(column.index(), SqlType.UNKNOWN);
            case Expression.Constant constant -> new Expression.Constant(constant.value(), SqlType.UNKNOWN);
            case Expression.Coalesce coalesce -> new Expression.Coalesce(coalesce.operands(), SqlType.UNKNOWN);
            case Expression.Tuple tuple -> new Expression.Tuple(tuple.elements(), SqlType.UNKNOWN);
            case Expression.Call call
            when SELECTING_FUNCTIONS.contains(call.function()) ->
                new Expression.Call(call.function(), call.arguments(), SqlType.UNKNOWN);
            default -> stripRelabeling(node);
        });
    }

    /** Returns the input column whose value {@code expression} is, or -1 if it computes anything. */
    public static int findColumn(Expression expression) {
        return stripRelabeling(expression) instanceof Expression.Column column ? column.index() : -1;
    }

    /** Returns whether {@code expression} has a call such as {@code random()} that {@link #seedVolatileCalls} has not seeded. */
    public static boolean isVolatile(Expression expression) {
        return containsNode(expression, Entropy.UNSEEDED::equals);
    }

    /**
     * Makes each volatile call a function of the statement's seed, a call site and {@code rowIdentity}.
     *
     * @param callSites supplies numbers that are distinct within the statement
     * @param rowIdentity expressions of any types that together differ between input rows, such as a key
     */
    public static Expression seedVolatileCalls(
            Expression expression, IntSupplier callSites, List<Expression> rowIdentity) {
        return rewrite(
                expression,
                node -> node.equals(Entropy.UNSEEDED)
                        ? new Entropy(callSites.getAsInt(), null, rowIdentity).toExpression()
                        : node);
    }

    /** Returns whether the value depends on a parameter, the statement's start time or seed, or a setting. */
    public static boolean needsContext(Expression expression) {
        return containsNode(expression, Intrinsics::readsContext);
    }

    /** Returns the lower-case names of the settings that {@link StatementContext#settings} must hold. */
    public static Set<String> collectSettings(Expression expression) {
        Set<String> names = new TreeSet<>();
        visitNodes(expression, node -> {
            String name = Intrinsics.getSettingName(node);
            if (name != null) {
                names.add(name);
            }
        });
        return names;
    }

    /** Returns whether {@code expression} tests that its first argument starts with its second. Such a call never fails. */
    public static boolean isPrefixTest(Expression expression) {
        return expression instanceof Expression.Call call && PREFIX_TESTS.contains(call.function());
    }
}
