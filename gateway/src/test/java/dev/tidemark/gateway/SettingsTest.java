package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest extends GatewayFixture {
    @Test
    void acceptsWhatDriversSendAtStartup() {
        WireClient driver = connect(
                "client_encoding",
                "'utf-8'",
                "DateStyle",
                "ISO",
                "TimeZone",
                "Europe/Berlin",
                "extra_float_digits",
                "3",
                "options",
                "-c application_name=a\\ b --statement-timeout=90000");
        assertThat(driver.getParameter("client_encoding")).isEqualTo("UTF8");
        assertThat(driver.getParameter("application_name")).isEqualTo("a b");
        assertThat(driver.queryRow("SHOW statement_timeout")).isEqualTo("90s");
        assertThat(driver.queryRow("SELECT timestamptz '2027-01-01 00:00Z'")).isEqualTo("2027-01-01 01:00:00+01");
        assertThat(driver.queryRow("SHOW transaction_read_only")).isEqualTo("off");
        assertThat(driver.runQuery("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"))
                .doesNotContain("E(");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SET unknown_name = 1|42704", "SET tidemark.pipline_mode = atomic|42704",
                        "SET tidemark.pipeline_mode = all_or_nothing|22023",
                "SET server_version = 9|55P02", "SET statement_timeout = '-1'|22023",
                        "SET client_encoding = latin1|22023",
                "SET DateStyle = German|22023", "SET TimeZone = 'Nowhere/City'|22023",
                        "ALTER SYSTEM SET tidemark.request_id = a|55P02",
                "SELECT set_config('tidemark.request_id', repeat('x', 257), false)|22023"
            })
    void refusesInvalidSetting(String sql, String code) {
        assertThat(client.runQuery(sql)).isEqualTo("E(" + code + ") Z(I)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tidemark.pipline_mode",
                "tidemark.mode",
                "TideMark.Pipeline_Mod",
                "tidemark.pipeline.mode",
                "tidemak.pipeline_mode",
                "tidemrak.request_id",
                "tidemark_pipeline_mode",
                "pipeline_mode"
            })
    void refusesMisspelledNameByEveryRoute(String name) {
        for (String template : List.of(
                "SET %s = atomic",
                "SET LOCAL %s = atomic",
                "RESET %s",
                "SHOW %s",
                "SELECT set_config('%s', 'atomic', false)",
                "SELECT set_config('%s', NULL, true)",
                "ALTER USER tidemark SET %s = atomic",
                "ALTER SYSTEM SET %s = atomic")) {
            assertThat(client.runQuery(template.formatted(name))).as(template).isEqualTo("E(42704) Z(I)");
        }
        assertThat(openSocket(gateway).addStartup(name, "atomic").readUntilReady())
                .isEqualTo("E(42704) EOF");
        for (String option : List.of("-c ", "-c", "--")) {
            assertThat(openSocket(gateway)
                            .addStartup("options", option + name + "=atomic")
                            .readUntilReady())
                    .isEqualTo("E(42704) EOF");
        }
    }

    @Test
    void distinguishesMisspelledNamesFromThoseOfApplications() {
        assertThat(client.runQuery("SET app.request_id = 1; SET my_app.tenant.id = 1"))
                .isEqualTo("C(SET) C(SET) Z(I)");
        assertThat(client.runQuery("SELECT set_config(' tidemark. mode', 'atomic', false)"))
                .isEqualTo("E(42704) Z(I)");
        assertThat(client.runQuery("ALTER SYSTEM RESET tidemark.pipline_mode")).isEqualTo("E(42704) Z(I)");
        assertThat(client.getDiagnosticFields('H')).containsExactly("Perhaps you meant \"tidemark.pipeline_mode\".");
    }

    @Test
    void reportsChangesAndUndoesThemOnRollback() {
        client.runQuery("BEGIN; SET application_name = a");
        assertThat(client.getParameter("application_name")).isEqualTo("a");
        client.runQuery("ROLLBACK");
        assertThat(client.getParameter("application_name")).isEmpty();
        client.runQuery("BEGIN; SET app.a = 1; SELECT set_config('app.a', '2', true)");
        assertThat(client.queryRow("SELECT current_setting('app.a')")).isEqualTo("2");
        client.runQuery("COMMIT");
        assertThat(client.queryRow("SHOW app.a")).isEqualTo("1");
    }

    @Test
    void layersClusterUserAndConnectionDefaults() {
        assertThat(client.runQuery(
                        "ALTER SYSTEM SET app.a = cluster; ALTER SYSTEM SET app.b = cluster; ALTER SYSTEM SET app.c = cluster;"
                                + "ALTER USER tidemark SET app.b = 'user'; ALTER USER tidemark SET app.c = 'user'"))
                .doesNotContain("E(");
        WireClient later = connect("app.c", "connection");
        later.runQuery("SET app.a = 1; SET app.c = 1; RESET app.a; RESET ALL");
        assertThat(later.queryRow(
                        "SELECT current_setting('app.a'), current_setting('app.b'), current_setting('app.c')"))
                .isEqualTo("cluster,user,connection");
    }
}
