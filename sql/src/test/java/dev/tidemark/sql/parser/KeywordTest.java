package dev.tidemark.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new keyword must not break the statements and stored views that use it as a name. */
class KeywordTest {
    private static final List<String> RESERVED_WORDS = List.of("""
all analyse analyze and any array as asc authorization between binary both case cast check collate column concurrently \
constraint create cross current_catalog current_date current_role current_schema current_timestamp current_user \
default deferrable desc distinct do else end except false fetch for foreign from full group having ilike in inner \
intersect into is isnull join lateral leading left like limit localtime localtimestamp natural not notnull null of \
offset on only or order outer overlaps primary references returning right select session_user similar some symmetric \
table tablesample then to trailing true union unique user using variadic verbose when where window with""".split(" "));

    @Test
    void onlyTheReleasedWordsAreReserved() {
        assertThat(IntStream.range(SqlLexer.ABORT, SqlLexer.OPEN)
                        .mapToObj(
                                type -> SqlLexer.VOCABULARY.getLiteralName(type).replace("'", ""))
                        .filter(word -> !isUsableAsName(word)))
                .containsExactlyInAnyOrderElementsOf(RESERVED_WORDS);
    }

    private static boolean isUsableAsName(String word) {
        try {
            return StatementParser.parse(
                                    "CREATE TABLE %1$s (%1$s int); SELECT %1$s, %1$s.%1$s AS %1$s FROM %1$s AS %1$s GROUP BY %1$s"
                                            .formatted(word))
                            .size()
                    == 2;
        } catch (SqlException _) {
            return false;
        }
    }
}
