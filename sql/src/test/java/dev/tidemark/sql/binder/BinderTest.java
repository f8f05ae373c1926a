package dev.tidemark.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expression.Parameter;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinderTest {
    private final PlannerFixture fixture = PlannerFixture.createFreight();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            UPDATE shipments SET dock = $1, eta = $3 WHERE id = $2              | [integer, bigint, timestamp with time zone]
            INSERT INTO reroutes SELECT id, depot_id, $1 FROM shipments LIMIT $2 | [integer, bigint]
            INSERT INTO stops VALUES ($1, $2, $3)                                | [bigint, integer, character varying]
            SELECT $1 FROM holds WHERE id = ANY ($2) AND $3                      | [text, bigint[], boolean]
            SELECT 1 FROM holds WHERE $1 IS NULL OR $1 BETWEEN id AND 5          | [bigint]
            SELECT $1 IN (SELECT id FROM holds), coalesce($2, 1.5)               | [bigint, numeric]
            SELECT $1 UNION SELECT created_at FROM holds AS OF $2                | [timestamp with time zone, bigint]
            WITH unused AS (SELECT $1::date) SELECT 1                            | [date]
            """)
    void infersParameterTypes(String text, String types) {
        assertThat(fixture.planStatement(text).parameterTypes()).hasToString(types);
    }

    @Test
    void reportsTheSettingsThatAStatementReadsAndChanges() {
        Action.Query query =
                (Action.Query) fixture.planStatement("SELECT 1 FROM holds WHERE created_at::date = '2027-01-01'")
                        .action();
        assertThat(Plans.collectSettings(query.plan().source())).containsExactly("timezone");
        PlannedStatement statement = fixture.planStatement("SELECT set_config('tidemark.request_id', $1, false)");
        assertThat(statement.columns()).containsExactly(new ResultColumn("set_config", SqlType.TEXT));
        assertThat(((Action.Query) statement.action()).settingChanges())
                .containsExactly(new Action.SettingChange(
                        0,
                        new Constant("tidemark.request_id", SqlType.TEXT),
                        new Parameter(0, SqlType.TEXT),
                        Expressions.FALSE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FROM "$outcomes"                                   | 42P01 relation "$outcomes" does not exist
            SELECT "$row_id" FROM reroutes                              | 42703 column "$row_id" does not exist
            SELECT id FROM holds, shipments                             | 42702 column reference "id" is ambiguous
            SELECT id FROM holds GROUP BY reason                        | 42803 column "holds.id" must appear in the GROUP BY clause
            SELECT (SELECT h.id) FROM holds h GROUP BY reason           | 42803 column "h.id" must appear in the GROUP BY clause
            SELECT set_config('a', 'b', false) FROM holds               | 0A000 set_config other than
            UPDATE held SET id = 1                                      | 0A000 writing to a view
            """)
    void refusesWithAMessageThatNamesTheCause(String text, String expectedError) {
        assertThat(fixture.describeError(text)).startsWith(expectedError);
    }
}
