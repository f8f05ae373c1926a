package dev.tidemark.upgrade.view;

import static dev.tidemark.core.Interval.MICROS_PER_DAY;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Infers the time zone, the time and the settings with which a view was created. The catalog has only the constants that they
 * yielded, so a context is a candidate if the view's text yields no other constants with it.
 */
final class CreationContexts {
    private static final int MAX_CONTEXT_COUNT = 20_000;
    private static final String TIME_ZONE = "timezone";

    /** Stands for the start time among the names of the settings. No setting has an empty name. */
    private static final String START_TIME = "";

    private final Set<Expression.Constant> storedConstants = new LinkedHashSet<>();
    private final Set<Object> storedValues = new HashSet<>();

    /** The expressions of the new plan that the definition evaluates when it is stored. */
    private final List<Expression> expressions = new ArrayList<>();

    /** The names of what {@link #expressions} read, with the time zone first. */
    private final Set<String> variables = new LinkedHashSet<>();

    /** {@code plan} is that of the text of {@code stored}, before any context is applied. */
    CreationContexts(ViewDefinition stored, Plan plan) {
        Plans.visitExpressions(
                stored.plan(),
                expression -> Expressions.visitNodes(expression, node -> {
                    if (node instanceof Expression.Constant constant) {
                        storedConstants.addAll(splitConstant(constant));
                    }
                }));
        storedConstants.forEach(constant -> storedValues.add(constant.value()));
        Plans.visitExpressions(plan, expression -> collectExpressions(expression, stored.materialized()));
        Set<String> names = new TreeSet<>();
        for (Expression expression : expressions) {
            names.addAll(Expressions.collectSettings(expression));
            if (Expressions.containsNode(expression, Intrinsics.NOW::equals)) {
                names.add(START_TIME);
            }
        }
        if (names.contains(TIME_ZONE)) {
            variables.add(TIME_ZONE);
        }
        variables.addAll(names);
    }

    /** Returns the expressions that determine {@link #listCandidates} for one stored view. */
    List<Expression> getExpressions() {
        return expressions;
    }

    /** Returns whether only the time zone is unknown. All zones are tried, whereas another value may be missing from the candidates. */
    boolean isExhaustive() {
        return Set.of(TIME_ZONE).containsAll(variables);
    }

    /** Returns one context for each distinct result of the expressions. */
    List<StatementContext> listCandidates() {
        List<String> names = List.copyOf(variables);
        Map<List<Expression>, StatementContext> candidates = new LinkedHashMap<>();
        List<List<Optional<String>>> combinations = Lists.cartesianProduct(Lists.transform(names, this::listValues));
        for (List<Optional<String>> values : Iterables.limit(combinations, MAX_CONTEXT_COUNT)) {
            StatementContext context = createContext(names, values);
            List<Expression> results = evaluateExpressions(context);
            if (!isExhaustive() || results.stream().allMatch(this::isStored)) {
                candidates.putIfAbsent(results, context);
            }
        }
        return List.copyOf(candidates.values());
    }

    /** Returns whether the stored plan has every constant that {@code context} yields. */
    boolean yieldsStoredValues(StatementContext context) {
        return evaluateExpressions(context).stream().allMatch(this::isStored);
    }

    private List<Expression> evaluateExpressions(StatementContext context) {
        return expressions.stream()
                .map(expression -> ConstantFolder.bindContext(expression, context))
                .toList();
    }

    /** A plain view evaluates only its literals, and a materialized one all that reads no column. */
    private void collectExpressions(Expression expression, boolean isMaterialized) {
        if (isMaterialized
                ? Expressions.collectColumns(expression).isEmpty() && Expressions.needsContext(expression)
                : Intrinsics.isLiteral(expression)) {
            expressions.add(expression);
        } else {
            Expressions.getChildren(expression).forEach(child -> collectExpressions(child, isMaterialized));
        }
    }

    private boolean isStored(Expression result) {
        return result instanceof Expression.Constant constant
                && splitConstant(constant).stream().allMatch(element -> storedValues.contains(element.value()));
    }

    private static List<Expression.Constant> splitConstant(Expression.Constant constant) {
        return constant.type().isArray() && constant.value() instanceof Row elements
                ? Arrays.stream(elements.getValues())
                        .map(value ->
                                new Expression.Constant(value, constant.type().toElementType()))
                        .toList()
                : List.of(constant);
    }

    private List<Optional<String>> listValues(String variable) {
        Stream<String> values = switch (variable) {
            case START_TIME ->
                storedConstants.stream().flatMap(CreationContexts::listTimes).map(String::valueOf);
            case TIME_ZONE ->
                Stream.of(
                                Stream.of("UTC"),
                                listTexts().filter(CreationContexts::isZone),
                                ZoneId.getAvailableZoneIds().stream().sorted())
                        .flatMap(zones -> zones);
            default -> listTexts();
        };
        return Stream.concat(
                        values.distinct().map(Optional::of),
                        variable.equals(TIME_ZONE) ? Stream.empty() : Stream.of(Optional.<String>empty()))
                .toList();
    }

    private Stream<String> listTexts() {
        return storedConstants.stream()
                .flatMap(constant -> Stream.ofNullable(constant.value())
                        .filter(value -> !(value instanceof Row))
                        .map(value -> ValueFormats.formatText(value, constant.type(), ZoneOffset.UTC)));
    }

    /** Returns the times at which {@code 'now'}, {@code 'today'}, {@code 'yesterday'} or {@code 'tomorrow'} may yield {@code constant}. */
    private static Stream<Long> listTimes(Expression.Constant constant) {
        if (!(constant.value() instanceof Long value)) {
            return Stream.empty();
        }
        return switch (constant.type().kind()) {
            case DATE -> listAdjacentDays(value * MICROS_PER_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> listAdjacentDays(value);
            default -> Stream.empty();
        };
    }

    private static Stream<Long> listAdjacentDays(long micros) {
        return Stream.of(micros, micros - MICROS_PER_DAY, micros + MICROS_PER_DAY);
    }

    private static boolean isZone(String text) {
        try {
            TimeZones.getZone(text);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private static StatementContext createContext(List<String> names, List<Optional<String>> values) {
        Map<String, String> settings = new HashMap<>(Map.of(TIME_ZONE, "UTC"));
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            values.get(index).ifPresent(value -> settings.put(name, value));
        }
        String startTime = settings.remove(START_TIME);
        return new StatementContext(Row.EMPTY, startTime == null ? 0 : Long.parseLong(startTime), 0, settings);
    }
}
