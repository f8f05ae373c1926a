package dev.tidemark.sql.plan;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks the invariants of plans. Rewrites call it in {@code assert} statements, so each method returns true or throws
 * {@link com.google.common.base.VerifyException}.
 */
public final class PlanValidator {
    private static final Set<TypeKind> INTEGER_KINDS =
            Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8, TypeKind.OID);
    private static final Set<TypeKind> TEXT_KINDS =
            Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BPCHAR, TypeKind.NAME, TypeKind.CHAR, TypeKind.UNKNOWN);

    private PlanValidator() {}

    /** Checks that each operator reads columns that its input has, at their types, and that no volatile call is evaluated for two different identities of a row. */
    public static boolean validatePlan(Plan plan) {
        Map<Integer, Integer> identityWidthsByCallSite = new HashMap<>();
        Plans.visitNodes(plan, node -> {
            checkLayout(node);
            Plans.listOwnExpressions(node)
                    .forEach(expression -> checkVolatileCalls(expression, identityWidthsByCallSite));
        });
        return true;
    }

    /** Checks {@code rewritten}, which replaces {@code original} and must not repeat an operator whose evaluations can differ. */
    public static boolean validateRewrite(Plan original, Plan rewritten) {
        Verify.verify(
                haveSameLayout(original.types(), rewritten.types()),
                "a rewrite changes the columns %s to %s",
                original.types(),
                rewritten.types());
        Verify.verify(
                countUnrepeatableNodes(rewritten) <= countUnrepeatableNodes(original),
                "a rewrite copies an operator that is not repeatable: %s",
                rewritten);
        return validatePlan(rewritten);
    }

    /** Returns whether each type of {@code left} has the representation of its counterpart in {@code right}. */
    public static boolean haveSameLayout(List<SqlType> left, List<SqlType> right) {
        return left.size() == right.size()
                && IntStream.range(0, left.size())
                        .allMatch(index -> haveSameRepresentation(left.get(index), right.get(index)));
    }

    private static boolean haveSameRepresentation(SqlType left, SqlType right) {
        return left.isArray() == right.isArray()
                && (left.kind() == right.kind()
                        || Stream.of(INTEGER_KINDS, TEXT_KINDS, Set.of(TypeKind.FLOAT4, TypeKind.FLOAT8))
                                .anyMatch(kinds -> kinds.contains(left.kind()) && kinds.contains(right.kind())));
    }

    private static long countUnrepeatableNodes(Plan plan) {
        if (plan instanceof Plan.Project(Plan.TopK topK, List<Expression> outputs) && outputs.isEmpty()) {
            return countUnrepeatableNodes(topK.input());
        }
        return (Plans.dependsOnArrivalOrder(plan) && Plans.readsTables(plan) ? 1 : 0)
                + Plans.getInputs(plan).stream()
                        .mapToLong(PlanValidator::countUnrepeatableNodes)
                        .sum();
    }

    private static void checkLayout(Plan plan) {
        List<SqlType> inputTypes = plan instanceof Plan.Scan || plan instanceof Plan.ViewScan
                ? plan.types()
                : Plans.getInputs(plan).stream()
                        .flatMap(input -> input.types().stream())
                        .toList();
        Plans.listOwnExpressions(plan)
                .forEach(expression -> Expressions.visitNodes(expression, node -> {
                    if (node instanceof Expression.Column(int index, SqlType type)) {
                        Verify.verify(
                                index < inputTypes.size() && haveSameRepresentation(type, inputTypes.get(index)),
                                "%s is not among the inputs %s",
                                node,
                                inputTypes);
                    }
                }));
        boolean isValid = switch (plan) {
            case Plan.Values values ->
                values.rows().stream()
                        .allMatch(row -> haveSameLayout(values.types(), Lists.transform(row, Expression::type)));
            case Plan.FlatMap flatMap ->
                flatMap.types().size() >= inputTypes.size()
                        && haveSameLayout(inputTypes, flatMap.types().subList(0, inputTypes.size()));
            case Plan.Join join ->
                join.keys().stream()
                        .allMatch(key -> haveSameRepresentation(
                                join.left().types().get(key.leftColumn()),
                                join.right().types().get(key.rightColumn())));
            case Plan.TopK topK ->
                Stream.concat(
                                topK.groupColumns().stream(),
                                topK.order().stream().map(SortKey::column))
                        .allMatch(column -> column >= 0 && column < inputTypes.size());
            case Plan.Union union ->
                union.inputs().stream().allMatch(input -> haveSameLayout(union.types(), input.types()));
            default -> true;
        };
        Verify.verify(isValid, "the columns of an operator do not match those of its inputs: %s", plan);
    }

    private static void checkVolatileCalls(Expression expression, Map<Integer, Integer> identityWidthsByCallSite) {
        Expressions.visitNodes(expression, node -> {
            if (Entropy.match(node) instanceof Entropy entropy) {
                int width = entropy.rowIdentity().size();
                Verify.verify(
                        identityWidthsByCallSite.computeIfAbsent(entropy.callSite(), _ -> width) == width,
                        "the copies of call site %s identify rows differently",
                        entropy.callSite());
            }
        });
    }
}
