package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the matches and groups of random regular expressions with PostgreSQL's. */
class RandomPatternTest extends ThreeNodeFixture {
    /** Matches the empty text, and makes the translation too long for RE2. */
    private static final String LONG_SUFFIX = "\\w{0}".repeat(16);

    private final SplittableRandom random = new SplittableRandom(Long.getLong("sql.firstSeed", 1));

    @Test
    void agreesWithPostgres() throws SQLException {
        try (DatabasePair databases = new DatabasePair(cluster, true)) {
            for (int round = 0; round < 1000; round++) {
                String query =
                        "SELECT regexp_match('%1$s', '%2$s', '%3$s'), regexp_replace('%1$s', '%2$s', '<\\&|\\1>', 'g%3$s')"
                                .formatted(
                                        joinParts(
                                                random.nextInt(7),
                                                "",
                                                () -> chooseText("a", "a", "a", "b", "b", "\n", "😀")),
                                        generateBranches(2) + (round % 20 == 0 ? LONG_SUFFIX : ""),
                                        chooseText("", "n", "i"));
                StatementOutcome expected = StatementOutcome.execute(databases.getPostgres(), query, false);
                StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), query, false);

                assertThat(expected.sqlState()).as("%s", query).isNull();
                assertThat(actual.agreesWith(expected))
                        .as("%s%nexpected %s%nbut was %s", query, expected, actual)
                        .isTrue();
            }
        }
    }

    private String generateBranches(int depth) {
        return joinParts(
                Math.max(1, random.nextInt(-1, 4)),
                "|",
                () -> joinParts(random.nextInt(4), "", () -> generatePiece(depth)));
    }

    private String generatePiece(int depth) {
        if (random.nextInt(16) == 0) {
            return chooseText("^", "$");
        }
        String atom = depth > 0 && random.nextBoolean()
                ? chooseText("(", "(", "(?:") + generateBranches(depth - 1) + ")"
                : chooseText("a", "a", "b", ".", "[ab]", "[^a]");
        return random.nextBoolean()
                ? atom
                : atom
                        + chooseText("*", "+", "?", "{0}", "{2}", "{0,2}", "{1,1}", "{1,2}", "{2,}")
                        + chooseText("", "?");
    }

    private String chooseText(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String joinParts(int partCount, String separator, Supplier<String> generator) {
        return Stream.generate(generator).limit(partCount).collect(Collectors.joining(separator));
    }
}
