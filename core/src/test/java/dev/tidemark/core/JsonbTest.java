package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class JsonbTest {
    @Test
    void sortKeyKeepsItsStoredFormat() {
        Row number = Row.of(2L, new BigDecimal("1.5"));
        Row emptyObject = Row.of(5L, 0L, Row.EMPTY);
        Row array = Row.of(4L, 4L, Row.of(number, emptyObject, Row.of(0L, null), Row.of(3L, true)));
        Row expected = Row.of(5L, 2L, Row.of(Row.of("a", array), Row.of("b", Row.of(1L, "text"))));

        assertThat(new Jsonb("{\"a\": [1.50, {}, null, true], \"b\": \"text\"}").getSortKey())
                .isEqualTo(KeyCodec.encodeRow(expected));
        assertThat(new Jsonb("1.5").getSortKey()).isEqualTo(KeyCodec.encodeRow(number));
    }
}
