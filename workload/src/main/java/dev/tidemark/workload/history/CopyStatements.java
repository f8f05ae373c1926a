package dev.tidemark.workload.history;

import static java.util.Objects.requireNonNull;

import dev.tidemark.workload.client.Sql;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Represents a COPY into {@code history_imports} as a statement whose two parameters determine its rows. */
final class CopyStatements {
    static final String TABLE_NAME = "history_imports";

    /** With their payloads, this many rows exceed the 4 MiB above which a COPY is streamed and staged. */
    static final int STAGED_ROW_COUNT = 12_000;

    private static final String TEXT = "COPY " + TABLE_NAME + " FROM STDIN /* seed ?, ? rows */";
    private static final int PAYLOAD_LENGTH = 400;

    /** A row of {@code history_imports}. */
    record ImportRow(long accountId, long amount, String payload) {}

    private CopyStatements() {}

    static Sql drawCopy(int rowCount, RandomGenerator random) {
        return Sql.of(TEXT, random.nextLong(1L << 40), rowCount);
    }

    static boolean isCopy(Sql statement) {
        return statement.text().equals(TEXT);
    }

    static List<ImportRow> generateRows(Sql copy) {
        RandomGenerator random =
                new SplittableRandom((Long) requireNonNull(copy.parameters().getFirst()));
        return Stream.generate(() -> new ImportRow(
                        random.nextLong(1, HistorySchema.ACCOUNT_COUNT + 1),
                        random.nextLong(500),
                        "p".repeat(PAYLOAD_LENGTH)))
                .limit((Integer) requireNonNull(copy.parameters().getLast()))
                .toList();
    }

    /** Returns the rows of {@code copy} in the text format. */
    static byte[] formatRows(Sql copy) {
        return generateRows(copy).stream()
                .map(row -> row.accountId + "\t" + row.amount + "\t" + row.payload + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }
}
