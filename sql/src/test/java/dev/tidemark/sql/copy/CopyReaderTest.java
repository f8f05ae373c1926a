package dev.tidemark.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyReaderTest {
    private static final List<String> COLUMN_NAMES = List.of("name", "count");
    private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.INT4);
    private static final CopyOptions CSV = CopyOptions.parseOptions(Map.of("format", List.of("csv")));

    @Property(tries = 300, seed = "1")
    void writtenRowsReadBackInChunksOfAnySize(
            @ForAll CopyOptions.Format format,
            @ForAll("createRows") List<Row> rows,
            @ForAll @IntRange(min = 1, max = 40) int chunkLength) {
        CopyOptions options = CopyOptions.parseOptions(Map.of("format", List.of(format.name())));
        CopyWriter writer = CopyWriter.create(options, COLUMN_NAMES, TYPES, ZoneOffset.UTC);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(writer.formatHeader());
        rows.forEach(row -> output.writeBytes(writer.formatRow(row)));
        output.writeBytes(writer.formatTrailer());
        assertThat(readRows(options, output.toByteArray(), chunkLength)).isEqualTo(rows);
    }

    @Provide
    Arbitrary<List<Row>> createRows() {
        return Arbitraries.strings()
                .withChars("aéN.,\"\\\t\r\n")
                .ofMaxLength(5)
                .injectNull(0.2)
                .flatMap(text -> Arbitraries.integers().map(count -> Row.of(text, (long) count)))
                .list()
                .ofMaxSize(8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,1\nb,2\n", "a,1\nb,2", "a,1\r\nb,2\r\n", "a,1\rb,2\r", "\uFEFF\"a\",1\r\nb,2"})
    void byteOrderMarkAndLineTerminatorsDoNotChangeRows(String input) {
        assertThat(readRows(CSV, input.getBytes(StandardCharsets.UTF_8), 1))
                .containsExactly(Row.of("a", 1L), Row.of("b", 2L));
    }

    @Test
    void invalidValueNamesItsLineAndColumn() {
        assertThat(readError("\"a\nb\",1\nc,x\n".getBytes(StandardCharsets.UTF_8))
                        .context())
                .isEqualTo("COPY t, line 3, column count: \"x\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"a;1 | DELIMITER ';'", "`` | line is empty", "a,1, | 2 fields", "a,\"\" | FORCE_NULL"})
    void hintNamesTheLikelyCause(String line, String expectedHint) {
        assertThat(readError((line + "\n").getBytes(StandardCharsets.UTF_8)).hint())
                .contains(expectedHint);
    }

    @Test
    void otherEncodingsAreRefusedUnlessDeclared() {
        byte[] latin1 = "é,1\n".getBytes(StandardCharsets.ISO_8859_1);
        assertThat(readError(latin1).message()).endsWith("\"UTF8\": 0xe9");
        assertThat(readError("a,1\n".getBytes(StandardCharsets.UTF_16)).message())
                .contains("UTF-16");
        assertThat(readRows(
                        CopyOptions.parseOptions(Map.of("format", List.of("csv"), "encoding", List.of("WIN1252"))),
                        latin1,
                        2))
                .containsExactly(Row.of("é", 1L));
    }

    @Test
    void numericEscapesAreUtf8BytesInEveryFileEncoding() {
        byte[] latin1 = "é\\303\\251\\xc3\\xbc\\é\\t\t\\061\n".getBytes(StandardCharsets.ISO_8859_1);
        assertThat(readRows(CopyOptions.parseOptions(Map.of("encoding", List.of("LATIN1"))), latin1, 2))
                .containsExactly(Row.of("ééüé\t", 1L));
    }

    @Test
    void backslashAtEndOfInputIsNotPartOfNullMarker() {
        byte[] input = "\\N\\\\\t1\n\\N\t\\N\\".getBytes(StandardCharsets.UTF_8);
        assertThat(readRows(CopyOptions.parseOptions(Map.of()), input, 1))
                .containsExactly(Row.of("N\\", 1L), Row.of(null, null));
    }

    @Test
    void unterminatedQuoteStopsAtTheRowLimit() {
        byte[] input = ("\"" + "a".repeat(BufferingCopyReader.MAX_INPUT_ROW_BYTES)).getBytes(StandardCharsets.UTF_8);
        assertThat(readError(input).state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void forceOptionsSwapNullAndEmptyText() {
        CopyOptions options = CopyOptions.parseOptions(
                Map.of("format", List.of("csv"), "force_not_null", List.of("name"), "force_null", List.of("count")));
        assertThat(readRows(options, ",\"\"\n".getBytes(StandardCharsets.UTF_8), 2))
                .containsExactly(Row.of("", null));
    }

    private static SqlError readError(byte[] input) {
        return assertThrows(SqlException.class, () -> readRows(CSV, input, 1 << 16))
                .getError();
    }

    private static List<Row> readRows(CopyOptions options, byte[] input, int chunkLength) {
        CopyReader reader = CopyReader.create(options, "t", COLUMN_NAMES, TYPES, ZoneOffset.UTC);
        List<Row> rows = new ArrayList<>();
        for (int offset = 0; offset < input.length; offset += chunkLength) {
            reader.readChunk(input, offset, Math.min(chunkLength, input.length - offset), rows::add);
        }
        reader.finishInput(rows::add);
        return rows;
    }
}
