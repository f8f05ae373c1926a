package dev.tidemark.upgrade;

import com.google.common.collect.Maps;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ColumnDefinition.DefaultRounding;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Releases up to 0.2.0 converted a default to its column's type, and kept that conversion when the column was widened. An expression
 * still has its operand, so it is converted again. A constant has lost its digits, so it is marked with its {@link DefaultRounding}.
 */
final class RoundedDefaults {
    private static final Set<TypeKind> ROUNDING_KINDS =
            Set.of(TypeKind.NUMERIC, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL);

    /** No rounding has one of these results. */
    private static final Set<String> INFINITE_TEXTS = Set.of("infinity", "-infinity");

    private RoundedDefaults() {}

    /** {@code ranRelease2} is whether the cluster may have run a release up to 0.2.0. */
    static Catalog upgradeDefaults(Catalog catalog, boolean ranRelease2) {
        boolean mayBeRounded = ranRelease2 || hasDefinitionOfRelease2(catalog);
        return mapColumns(catalog, column -> upgradeColumn(column, mayBeRounded));
    }

    /**
     * Marks the text defaults that may have lost trailing spaces, because they fill their column. Release 0.5.0 marked none, so in its catalog
     * {@code ranRelease2} cannot be known.
     */
    static Catalog markTruncatedTexts(Catalog catalog, boolean ranRelease2) {
        if (!ranRelease2 && !hasDefinitionOfRelease2(catalog)) {
            return catalog;
        }
        return mapColumns(
                catalog,
                column -> fillsColumn(column)
                        ? column.withDefault(column.defaultValue(), DefaultRounding.TO_CURRENT_TYPE)
                        : column);
    }

    private static boolean fillsColumn(ColumnDefinition column) {
        return column.type().kind() == TypeKind.VARCHAR
                && column.defaultValue() instanceof Expression stored
                && Expressions.stripRelabeling(stored) instanceof Expression.Constant constant
                && constant.value() instanceof String text
                && text.codePointCount(0, text.length()) == column.type().precision();
    }

    /** One such definition makes all tables doubtful, because a table without NOT NULL, or one that was altered since, shows no release. */
    static boolean hasDefinitionOfRelease2(Catalog catalog) {
        // In later releases, only the first administrator has the id 0.
        return catalog.users().values().stream().filter(user -> user.id() == 0).count() > 1
                || catalog.views().values().stream().anyMatch(view -> view.namedColumns() == null)
                || catalog.tables().values().stream()
                        .anyMatch(table -> table.kind() == TableKind.BASE && hasUnnamedConstraint(table));
    }

    /** Later releases name the NOT NULL constraints of each table that they create or alter. */
    private static boolean hasUnnamedConstraint(TableDefinition table) {
        return table.columns().stream()
                .anyMatch(column -> column.notNull() && !column.hidden() && column.notNullName() == null);
    }

    private static Catalog mapColumns(Catalog catalog, UnaryOperator<ColumnDefinition> mapper) {
        return catalog.withDefinitions(
                catalog.nextId(),
                new TreeMap<>(Maps.transformValues(
                        catalog.tables(),
                        table -> table.kind() == TableKind.BASE
                                ? table.withColumns(
                                        table.columns().stream().map(mapper).toList())
                                : table)),
                catalog.views());
    }

    private static ColumnDefinition upgradeColumn(ColumnDefinition column, boolean mayBeRounded) {
        Expression stored = column.defaultValue();
        if (stored == null) {
            return column;
        }
        Expression converted = Expressions.stripRelabeling(stored);
        if (converted instanceof Expression.Constant constant) {
            return mayBeRounded
                            && constant.value() instanceof Object value
                            && ROUNDING_KINDS.contains(column.type().kind())
                            && !INFINITE_TEXTS.contains(ValueFormats.formatText(value, column.type(), ZoneOffset.UTC))
                    ? column.withDefault(stored, findRounding(column.type()))
                    : column;
        }
        return converted.type().equals(column.type())
                ? column
                : column.withDefault(Casts.createStoredAssignment(Casts.stripImplicitCasts(stored), column.type()));
    }

    /** Widening keeps the scale of {@code numeric(p, s)}, and cannot lead to the precision 0. */
    private static DefaultRounding findRounding(SqlType type) {
        boolean hasOriginalDigits = type.kind() == TypeKind.NUMERIC ? type.precision() >= 0 : type.precision() == 0;
        return hasOriginalDigits ? DefaultRounding.TO_CURRENT_TYPE : DefaultRounding.TO_FORMER_TYPE;
    }
}
