package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.value.Texts;
import java.util.Objects;

/** Refuses the defaults whose {@link ColumnDefinition#defaultRounding} would give a wrong value. */
public final class ColumnDefaults {
    private ColumnDefaults() {}

    public static void checkUsable(TableDefinition table, ColumnDefinition column) {
        if (column.defaultRounding() == ColumnDefinition.DefaultRounding.TO_FORMER_TYPE) {
            throw SqlError.of(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "an earlier release may have rounded the default of column \"%s\" of table \"%s\" to fewer %s than type %s has"
                                    .formatted(
                                            column.name(),
                                            table.name(),
                                            column.type().kind() == TypeKind.VARCHAR
                                                            || column.type().kind() == TypeKind.TEXT
                                                    ? "characters"
                                                    : "digits",
                                            column.type()))
                    .withHint("Set it again, with the intended value: " + formatAssignment(table, column))
                    .toException();
        }
    }

    /** Returns the statement that declares the stored default of {@code column} exact. */
    public static String formatAssignment(TableDefinition table, ColumnDefinition column) {
        return "ALTER TABLE %s ALTER %s SET DEFAULT %s"
                .formatted(
                        Texts.quoteIdentifier(table.name()),
                        Texts.quoteIdentifier(column.name()),
                        ExpressionPrinter.printExpression(Objects.requireNonNull(column.defaultValue()), _ -> "?"));
    }
}
