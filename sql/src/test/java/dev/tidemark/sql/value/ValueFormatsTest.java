package dev.tidemark.sql.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.UserType;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;

/** Malformed input from a client yields a value that can be printed, or a SQL error, and never another exception. */
class ValueFormatsTest {
    @Property(tries = 5000, seed = "1")
    void randomBinaryInputIsReadOrRefused(
            @ForAll TypeKind kind, @ForAll boolean isArray, @ForAll @Size(max = 24) byte[] bytes) {
        SqlType type = createType(kind, isArray);
        assertRoundTrip(type, () -> ValueFormats.parseBinary(bytes, 0, bytes.length, type));
    }

    @Property(tries = 20_000, seed = "1")
    void randomTextInputIsReadOrRefused(
            @ForAll TypeKind kind, @ForAll boolean isArray, @ForAll("createTexts") String text) {
        SqlType type = createType(kind, isArray);
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        assertRoundTrip(type, () -> ValueFormats.parseText(bytes, 0, bytes.length, type, ZoneOffset.UTC));
    }

    private static SqlType createType(TypeKind kind, boolean isArray) {
        Map<String, String> valuesByLabel =
                Maps.uniqueIndex(EnumValues.createValues(List.of("", "x", "12")), EnumValues::getLabel);
        return new SqlType(
                kind, -1, 0, isArray, kind == TypeKind.ENUM ? new UserType(20_000, "grade", valuesByLabel) : null);
    }

    @Provide
    Arbitrary<String> createTexts() {
        return Arbitraries.of(
                        "2024-02-29",
                        " 23:59:60",
                        "99999999999999999999",
                        "0",
                        "12",
                        "-",
                        "+",
                        ".",
                        "e",
                        " ",
                        ":",
                        " days",
                        " BC",
                        "P",
                        "Y",
                        "{",
                        "}",
                        "[",
                        "]",
                        "\"",
                        ",",
                        "\\",
                        "x",
                        "é")
                .list()
                .ofMaxSize(5)
                .map(parts -> String.join("", parts));
    }

    private static void assertRoundTrip(SqlType type, Supplier<Object> parser) {
        Object value;
        try {
            value = parser.get();
        } catch (SqlException e) {
            assertThat(e.getState()).isNotEqualTo(SqlState.INTERNAL_ERROR);
            return;
        }
        assertThat(ValueFormats.parseText(ValueFormats.formatText(value, type, ZoneOffset.UTC), type, ZoneOffset.UTC))
                .isEqualTo(value);
    }
}
