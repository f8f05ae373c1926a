package dev.tidemark.gateway;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

class KnownValueIssuesTest {
    @Test
    void charKeepsOnlyTheFirstByte() throws Exception {
        SqlType type = SqlType.of(TypeKind.CHAR);
        String text = ValueFormats.formatText(ValueFormats.parseText("ñ", type, ZoneOffset.UTC), type, ZoneOffset.UTC);

        expectFailure("K546", () -> assertThat(text).isEqualTo("\\303"));
    }
}
