package dev.tidemark.systemtests.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.copy.CopyReader;
import dev.tidemark.sql.copy.CopyWriter;
import dev.tidemark.sql.value.Texts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Random COPY input, read in random chunks and written again, gives the same bytes as in PostgreSQL, or fails in both. */
class CopyDifferentialTest {
    private static final int TRIAL_COUNT = 1500;
    private static final List<String> COLUMN_NAMES = List.of("a", "b");
    private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.TEXT);
    private static final List<String> FRAGMENTS = List.of(
            "a",
            "é",
            " ",
            "x4",
            "10",
            "n",
            "N",
            "\\N",
            "\\",
            "\\\\",
            "\\.",
            "\"",
            "\"\"",
            "\"a,\n\"",
            "'",
            ",",
            "|",
            "\t",
            "\r",
            "\n",
            "NULL");
    private static final String FAILURE = "failure";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format=text",
                "format=text header=true delimiter=| null=NULL",
                "format=csv",
                "format=csv header=true null=NULL",
                "format=csv delimiter=| quote=' escape=\\"
            })
    void inputAndOutputAgree(String optionText) throws Exception {
        Map<String, String> values = Splitter.on(' ').withKeyValueSeparator('=').split(optionText);
        CopyOptions options = CopyOptions.parseOptions(Maps.transformValues(values, List::of));
        String clause = values.entrySet().stream()
                .map(option -> option.getKey() + " " + Texts.quoteLiteral(option.getValue()))
                .collect(Collectors.joining(", ", "(", ")"));
        Random random = new Random(optionText.hashCode());
        int successCount = 0;
        try (Connection connection =
                        DriverManager.getConnection(PostgresServer.getShared().createDatabase());
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE t (a text, b text)");
            CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
            for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                String input = generateInput(random, (char) options.delimiter());
                statement.execute("TRUNCATE t");
                String expected = copyThroughPostgres(copyManager, clause, input);
                String actual = copyThroughTidemark(options, input, random);
                if (actual.equals(FAILURE) && expected.equals("a,b\n")) {
                    // PostgreSQL lets an unterminated quote in the header swallow the file and loads nothing; Tidemark
                    // reports it.
                    continue;
                }
                assertThat(actual)
                        .as(input.replace("\r", "<CR>").replace("\n", "<LF>"))
                        .isEqualTo(expected);
                successCount += expected.equals(FAILURE) ? 0 : 1;
            }
        }
        assertThat(successCount).isGreaterThan(TRIAL_COUNT / 10);
    }

    private static String generateInput(Random random, char delimiter) {
        String terminator = List.of("\n", "\r\n", "\r").get(random.nextInt(3));
        Supplier<String> generateField = () -> random.ints(random.nextInt(3), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .collect(Collectors.joining());
        String lines = Stream.generate(() -> generateField.get() + delimiter + generateField.get())
                .limit(random.nextInt(1, 4))
                .collect(Collectors.joining(terminator));
        // PostgreSQL requires a line terminator after the end-of-data marker; Tidemark does not.
        return random.nextBoolean() || lines.endsWith("\\.") ? lines + terminator : lines;
    }

    private static String copyThroughPostgres(CopyManager copyManager, String clause, String input)
            throws IOException, SQLException {
        try {
            copyManager.copyIn(
                    "COPY t FROM STDIN " + clause, new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)));
        } catch (SQLException e) {
            return FAILURE;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        copyManager.copyOut("COPY t TO STDOUT " + clause, output);
        return output.toString(StandardCharsets.UTF_8);
    }

    private static String copyThroughTidemark(CopyOptions options, String input, Random random) {
        CopyReader reader = CopyReader.create(options, "t", COLUMN_NAMES, TYPES, ZoneOffset.UTC);
        CopyWriter writer = CopyWriter.create(options, COLUMN_NAMES, TYPES, ZoneOffset.UTC);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(writer.formatHeader());
        Consumer<Row> writeRow = row -> output.writeBytes(writer.formatRow(row));
        byte[] bytes = input.getBytes(StandardCharsets.UTF_8);
        try {
            for (int offset = 0, length; offset < bytes.length; offset += length) {
                length = 1 + random.nextInt(bytes.length - offset);
                reader.readChunk(bytes, offset, length, writeRow);
            }
            reader.finishInput(writeRow);
        } catch (SqlException e) {
            return FAILURE;
        }
        return output.toString(StandardCharsets.UTF_8);
    }
}
