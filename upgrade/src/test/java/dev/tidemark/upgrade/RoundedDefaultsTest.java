package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.catalog.UserDefinition.Role;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.statement.PlannerFixture;
import dev.tidemark.upgrade.view.ViewUpgradeFixture;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundedDefaultsTest {
    private static final String INSERTION = "INSERT INTO rates (id) VALUES (1)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric DEFAULT 0.5                | true
            timestamp(3) DEFAULT '2027-01-01'  | true
            interval DEFAULT '1 s'             | true
            time DEFAULT '12:00'               | true
            numeric[] DEFAULT '{1.5}'          | true
            numeric(5, 2) DEFAULT 1.23         | false
            timestamp(0) DEFAULT '2027-01-01'  | false
            timestamp DEFAULT now()            | false
            numeric DEFAULT 0                  | false
            timestamptz DEFAULT 'infinity'     | false
            numeric DEFAULT NULL               | false
            bigint DEFAULT 1                   | false
            """)
    void refusesOnlyConstantsThatAFormerTypeMayHaveRounded(String declaration, boolean isRefused) {
        assertThat(CatalogUpgrade.listWarnings(upgradeTable(declaration, false).getCatalog()))
                .isEmpty();
        PlannerFixture fixture = upgradeTable(declaration, true);

        fixture.planStatement("INSERT INTO rates VALUES (1, NULL)");
        if (isRefused) {
            assertThat(fixture.describeError(INSERTION)).startsWith("0A000");
            String warning = CatalogUpgrade.listWarnings(fixture.getCatalog()).getFirst();
            fixture.applyDdl(warning.substring(warning.indexOf("ALTER TABLE")));
        }
        fixture.planStatement(INSERTION);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO rates VALUES (1, DEFAULT), (2, 3)",
                "INSERT INTO rates (id) SELECT 1",
                "INSERT INTO rates VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = DEFAULT",
                "UPDATE rates SET amount = DEFAULT",
                "COPY rates (id) FROM STDIN"
            })
    void refusesEveryUseAfterOtherChangesOfTheColumn(String write) {
        PlannerFixture fixture = upgradeTable("numeric DEFAULT 1.5", true)
                .applyDdl("ALTER TABLE rates ALTER amount SET NOT NULL, ADD note text, ALTER amount TYPE numeric");

        assertThat(fixture.describeError(write)).startsWith("0A000");
    }

    @Test
    void addsFractionalDigitsOnlyTogetherWithANewDefault() {
        PlannerFixture fixture = upgradeTable("numeric(5, 2) DEFAULT 1.23", true)
                .applyDdl("ALTER TABLE rates ALTER amount TYPE numeric(9, 2)");
        String widening = "ALTER TABLE rates ALTER amount TYPE numeric";

        assertThatThrownBy(() -> fixture.applyDdl(widening)).hasMessageContaining("may have rounded");
        fixture.copy().applyDdl(widening + ", ALTER amount DROP DEFAULT").planStatement(INSERTION);
        fixture.applyDdl(widening + ", ALTER amount SET DEFAULT 1.234").planStatement(INSERTION);
    }

    /** The table {@code rates} itself has nothing that shows its release. */
    @ParameterizedTest
    @CsvSource({"nothing, false", "table, true", "view, true", "user, true"})
    void anyDefinitionOfRelease2MakesTheDefaultsOfABackupDoubtful(String oldDefinition, boolean isRefused) {
        Catalog catalog = new PlannerFixture()
                .applyDdl("CREATE TABLE rates (id int, amount numeric DEFAULT 1.5)")
                .applyDdl("CREATE TABLE depots (id int PRIMARY KEY)")
                .applyDdl("CREATE VIEW depot_ids AS TABLE depots")
                .getCatalog();
        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        if (oldDefinition.equals("table")) {
            tables.replaceAll((_, table) -> table.withColumns(table.columns().stream()
                    .map(column -> column.withNotNullName(null))
                    .toList()));
        }
        Map<Integer, ViewDefinition> views = oldDefinition.equals("view")
                ? ViewUpgradeFixture.markOutdated(catalog, UnaryOperator.identity())
                        .views()
                : catalog.views();
        Map<String, UserDefinition> users = Map.of(
                "tidemark",
                new UserDefinition("tidemark", Role.ADMINISTRATOR, null, Map.of()),
                "billing",
                new UserDefinition(
                        "billing", Role.READ_ONLY, null, Map.of(), oldDefinition.equals("user") ? 0 : 7, false, true));
        Catalog saved = catalog.withDefinitions(catalog.nextId(), tables, views).withUsersAndSettings(users, Map.of());

        assertThat(CatalogUpgrade.listWarnings(RoundedDefaults.upgradeDefaults(saved, false)))
                .hasSize(isRefused ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            varchar(3) DEFAULT 'ab ' | true  | true
            varchar(3) DEFAULT 'abc' | true  | true
            varchar(3) DEFAULT 'abc' | false | false
            varchar(3) DEFAULT 'ab'  | true  | false
            """)
    void refusesToWidenOnlyATextThatMayHaveLostSpaces(String declaration, boolean ranRelease2, boolean isRefused) {
        PlannerFixture fixture =
                new PlannerFixture().applyDdl("CREATE TABLE rates (id int PRIMARY KEY, code " + declaration + ")");
        fixture.setCatalog(RoundedDefaults.markTruncatedTexts(fixture.getCatalog(), ranRelease2));
        fixture.planStatement(INSERTION);

        String widening = "ALTER TABLE rates ALTER code TYPE varchar(9)";
        if (isRefused) {
            assertThatThrownBy(() -> fixture.applyDdl(widening)).hasMessageContaining("fewer characters");
            fixture.applyDdl("ALTER TABLE rates ALTER code SET DEFAULT 'ab   '");
        }
        fixture.applyDdl(widening).planStatement(INSERTION);
    }

    private static PlannerFixture upgradeTable(String declaration, boolean ranRelease2) {
        PlannerFixture fixture =
                new PlannerFixture().applyDdl("CREATE TABLE rates (id int PRIMARY KEY, amount " + declaration + ")");
        fixture.setCatalog(RoundedDefaults.upgradeDefaults(fixture.getCatalog(), ranRelease2));
        return fixture;
    }
}
