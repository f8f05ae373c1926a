package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTest {
    @Test
    void inlinesParametersAsLiterals() {
        Sql pipeline =
                Sql.joinStatements(List.of(Sql.of("SELECT 1 -?, ?", -2L, "it's?"), Sql.of("SELECT ?, ?", null, 3)));
        assertThat(pipeline.inlineParameters().text()).isEqualTo("SELECT 1 -(-2), 'it''s?'; SELECT NULL, 3");
    }

    @ParameterizedTest
    @CsvSource({
        "40001,RETRYABLE",
        "53200,RETRYABLE",
        "57P03,RETRYABLE",
        "40003,UNKNOWN_OUTCOME",
        "08006,UNKNOWN_OUTCOME",
        "57P01,UNKNOWN_OUTCOME",
        "23505,PERMANENT",
        "XX000,PERMANENT"
    })
    void classifiesErrors(String sqlState, ErrorClass expected) {
        assertThat(ErrorClass.classifyError(new SQLException("message", sqlState)))
                .isEqualTo(expected);
    }
}
