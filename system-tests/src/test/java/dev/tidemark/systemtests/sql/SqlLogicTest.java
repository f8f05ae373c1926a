package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

/**
 * Runs files of the sqllogictest corpus. The corpus records what SQLite does, so PostgreSQL runs the same commands and decides each
 * record that differs. {@code -Dsqllogictest.files=REGEX} selects other files, such as {@code index/delete/.*}.
 */
class SqlLogicTest extends ThreeNodeFixture {
    private static final String DEFAULT_FILES = "evidence/slt_lang_update|select1|index/delete/100/slt_good_3";

    private enum Verdict {
        PASSED,
        SAME_AS_POSTGRES,
        UNSUPPORTED,
        WRONG
    }

    /** The formatted values of a query and whether the corpus expects them, or else its SQLSTATE. */
    private record QueryResult(
            List<String> values,
            boolean isExpected,
            @Nullable String sqlState) {}

    static Stream<String> listFiles() throws IOException {
        String pattern = "test/(" + System.getProperty("sqllogictest.files", DEFAULT_FILES) + ")\\.test";
        return ClassPath.from(SqlLogicTest.class.getClassLoader()).getResources().stream()
                .map(ClassPath.ResourceInfo::getResourceName)
                .filter(name -> name.matches(pattern))
                .sorted();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listFiles")
    void givesNoWrongAnswer(String fileName) throws IOException, SQLException {
        Map<Verdict, List<String>> textsByVerdict = new EnumMap<>(Verdict.class);
        try (DatabasePair databases = new DatabasePair(cluster, true)) {
            for (CorpusFile.Entry entry : CorpusFile.parseEntries(
                    Resources.toString(Resources.getResource(fileName), StandardCharsets.UTF_8))) {
                Verdict verdict = switch (entry) {
                    case CorpusFile.Command command -> judgeCommand(command, databases);
                    case CorpusFile.Query query -> judgeQuery(query, databases);
                };
                textsByVerdict.computeIfAbsent(verdict, _ -> new ArrayList<>()).add(entry.text());
            }
        }
        LoggerFactory.getLogger(SqlLogicTest.class)
                .info("{}: {}", fileName, Maps.transformValues(textsByVerdict, List::size));
        assertThat(textsByVerdict.getOrDefault(Verdict.WRONG, List.of())).isEmpty();
        assertThat(textsByVerdict).containsKey(Verdict.PASSED);
    }

    /** An unsupported command is not sent to PostgreSQL either, so that both keep the same state. */
    private static Verdict judgeCommand(CorpusFile.Command command, DatabasePair databases) {
        StatementOutcome actual = StatementOutcome.execute(databases.getTidemark(), command.text(), false);
        if ("0A000".equals(actual.sqlState())) {
            return Verdict.UNSUPPORTED;
        }
        if (!actual.agreesWith(StatementOutcome.execute(databases.getPostgres(), command.text(), false))) {
            return Verdict.WRONG;
        }
        return command.succeeds() == (actual.sqlState() == null) ? Verdict.PASSED : Verdict.SAME_AS_POSTGRES;
    }

    private static Verdict judgeQuery(CorpusFile.Query query, DatabasePair databases) {
        QueryResult actual = runQuery(query, databases.getTidemark());
        if (actual.isExpected()) {
            return Verdict.PASSED;
        }
        if ("0A000".equals(actual.sqlState())) {
            return Verdict.UNSUPPORTED;
        }
        return actual.equals(runQuery(query, databases.getPostgres())) ? Verdict.SAME_AS_POSTGRES : Verdict.WRONG;
    }

    private static QueryResult runQuery(CorpusFile.Query query, Connection connection) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query.text())) {
            List<List<@Nullable String>> rows = StatementOutcome.readRows(result);
            return new QueryResult(query.formatValues(rows), query.matches(rows), null);
        } catch (SQLException e) {
            return new QueryResult(List.of(), false, e.getSQLState());
        }
    }
}
