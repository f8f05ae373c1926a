package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws a read of a view under a random predicate, and wider reads of the same key, which a cache of the first must not answer. */
final class ViewPredicates {
    private static final Column GROUP = new Column("group_id", "group");
    private static final Column ACCOUNT = new Column("account_id", "account");
    private static final Column WEIGHT = new Column("weight", "digit");
    private static final Column TOTAL = new Column("total", "amount");

    private static final View GROUP_FLAGS =
            new View("history_group_flags", GROUP, List.of(WEIGHT, new Column("flag_count", "digit")));

    private static final List<View> OTHER_VIEWS = List.of(
            new View("history_group_weights", GROUP, List.of(new Column("flag_count", "digit"), TOTAL)),
            new View("history_group_extremes", GROUP, List.of(WEIGHT, new Column("first_id", "flag"))),
            new View("history_totals", GROUP, List.of(new Column("account_count", "digit"), TOTAL)),
            new View("history_flagged", ACCOUNT, List.of(WEIGHT, new Column("balance", "amount"))),
            new View("history_stored_flags", ACCOUNT, List.of(GROUP, new Column("flag_id", "flag"))));

    private static final List<String> COMPARISONS = List.of(
            "= ?", "<> ?", "< ?", ">= ?", "IN (?, ?)", "NOT IN (?, ?)", "BETWEEN ? AND ?", "% 2 = 0", "IS NOT NULL");

    /** @param wideWrite stores a summary of the rows of {@code wideRead} */
    record Reads(Sql narrowRead, Sql wideRead, Sql wideWrite) {}

    /** @param distribution the name of a parameter distribution of {@link StatementShape} */
    private record Column(String name, String distribution) {
        String formatCondition(String comparison) {
            return name + " " + comparison.replace("?", "{" + distribution + "}");
        }
    }

    private record View(String name, Column key, List<Column> columns) {}

    private ViewPredicates() {}

    static Reads drawReads(RandomGenerator random) {
        View view = random.nextBoolean() ? GROUP_FLAGS : drawElement(OTHER_VIEWS, random);
        Sql key = drawParameters(view.key.formatCondition(random.nextInt(4) > 0 ? "= ?" : "IN (?, ?)"), random);
        String source =
                " FROM " + view.name + " WHERE " + key.inlineParameters().text();
        return new Reads(
                drawParameters("SELECT *" + source + " AND " + drawPredicate(view, 2, random), random),
                Sql.of("SELECT *" + source),
                drawParameters(
                        "INSERT INTO history_audit SELECT {account}, count(*)" + source + " RETURNING amount", random));
    }

    private static String drawPredicate(View view, int depth, RandomGenerator random) {
        if (depth == 0 || random.nextInt(4) == 0) {
            Column column = random.nextInt(8) == 0 ? view.key : drawElement(view.columns, random);
            return column.formatCondition(drawElement(COMPARISONS, random));
        }
        String left = drawPredicate(view, depth - 1, random);
        String right = drawPredicate(view, depth - 1, random);
        String equality = view.columns.getFirst().formatCondition("= ?");
        return switch (random.nextInt(5)) {
            case 0 -> "(" + left + " AND " + right + ")";
            case 1 -> "(" + left + " OR " + right + ")";
            case 2 -> "NOT (" + left + " AND " + right + ")";
            // This implies a condition on one column without having it as a conjunct.
            default -> "(" + equality + " AND " + left + " OR " + equality + " AND " + right + ")";
        };
    }

    private static Sql drawParameters(String template, RandomGenerator random) {
        return StatementShape.drawStatement(List.of(StatementShape.of(1, template)), random);
    }

    private static <T> T drawElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
