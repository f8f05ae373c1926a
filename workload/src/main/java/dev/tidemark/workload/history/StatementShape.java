package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A statement template in which each {@code {name}} is a parameter drawn from the named distribution.
 *
 * @param weight the relative frequency within a list of shapes
 */
record StatementShape(int weight, String text, List<String> parameterNames) {
    private static final Pattern PARAMETER = Pattern.compile("\\{(\\w+)}");
    private static final int HOT_KEY_COUNT = 6;
    private static final int ROUTE_COUNT = 4;

    /** A transaction with more changed rows is staged. */
    private static final int STAGING_ROW_COUNT = 8192;

    static StatementShape of(int weight, String template) {
        List<String> names = PARAMETER
                .matcher(template)
                .results()
                .map(match -> match.group(1))
                .toList();
        return new StatementShape(weight, PARAMETER.matcher(template).replaceAll("?"), names);
    }

    /** Draws a shape by weight, and then its parameters. */
    static Sql drawStatement(List<StatementShape> shapes, RandomGenerator random) {
        int remainingWeight =
                random.nextInt(shapes.stream().mapToInt(StatementShape::weight).sum());
        int index = 0;
        while (remainingWeight >= shapes.get(index).weight) {
            remainingWeight -= shapes.get(index++).weight;
        }
        StatementShape shape = shapes.get(index);
        return Sql.of(
                shape.text,
                shape.parameterNames.stream()
                        .map(name -> drawParameter(name, random))
                        .toArray());
    }

    private static Object drawParameter(String name, RandomGenerator random) {
        return switch (name) {
            case "account" -> drawSkewedKey(HistorySchema.ACCOUNT_COUNT, random);
            case "group" -> Integer.valueOf((int) drawSkewedKey(HistorySchema.GROUP_COUNT, random) - 1);
            case "flag" -> drawSkewedKey(200, random);
            case "unusedFlag" -> random.nextLong(1000, 1L << 40);
            case "bulk" -> drawSkewedKey(HistorySchema.BULK_ROW_COUNT, random);
            case "dock" -> random.nextLong(HistorySchema.DOCK_COUNT) + 1;
            case "route" -> random.nextLong(ROUTE_COUNT) + 1;
            case "batchSize" ->
                random.nextBoolean() ? STAGING_ROW_COUNT + random.nextLong(-4, 5) : random.nextLong(10_000);
            case "code" -> random.nextLong(300);
            case "amount" -> random.nextLong(500);
            case "delta" -> random.nextLong(-60, 80);
            case "digit" -> Integer.valueOf(random.nextInt(10));
            case "age" -> random.nextLong(100);
            case "cutoff" -> random.nextLong(60, 100);
            case "note" -> "n'" + random.nextInt(1000);
            case "notePrefix" -> "n'" + random.nextInt(40) + "%";
            case "payload" ->
                Long.toHexString(random.nextLong() | Long.MIN_VALUE).repeat(10);
            default -> throw new IllegalArgumentException("unknown parameter distribution: " + name);
        };
    }

    /** Two draws in five hit a few hot keys, so that concurrent statements conflict. */
    private static long drawSkewedKey(int keyCount, RandomGenerator random) {
        return random.nextLong(random.nextInt(5) < 2 ? HOT_KEY_COUNT : keyCount) + 1;
    }
}
