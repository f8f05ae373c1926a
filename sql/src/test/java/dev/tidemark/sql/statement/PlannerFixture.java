package dev.tidemark.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.ArrayList;
import java.util.List;

/** A catalog that DDL text builds, and a planner for it. The writes of DDL steps are not run. */
public final class PlannerFixture {
    private final Planner planner =
            new Planner(List.of(), password -> "verifier of " + password.length() + " characters");
    private final List<DdlStep.Result> results = new ArrayList<>();
    private Catalog catalog = Catalog.INITIAL;
    private StatementContext context = StatementContext.EMPTY;

    public static PlannerFixture createFreight() {
        return new PlannerFixture().applyDdl("""
                CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint NOT NULL, depot_id int NOT NULL, dock int,
                  status text NOT NULL, destination text NOT NULL, eta timestamptz, version bigint NOT NULL);
                CREATE INDEX ON shipments (truck_id);
                CREATE TABLE holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, reason text NOT NULL, created_at timestamptz NOT NULL);
                CREATE INDEX ON holds (shipment_id);
                CREATE INDEX ON holds (created_at);
                CREATE TABLE reroutes (shipment_id bigint NOT NULL, from_depot_id int NOT NULL, to_depot_id int NOT NULL);
                CREATE TABLE stops (truck_id bigint, position int, code varchar(8) UNIQUE, PRIMARY KEY (truck_id, position));
                CREATE VIEW held AS SELECT h.id AS hold_id, s.id, s.truck_id, upper(h.reason) AS reason FROM holds h JOIN shipments s ON s.id = h.shipment_id
                """);
    }

    public PlannerFixture applyDdl(String text) {
        results.clear();
        for (ParsedStatement statement : StatementParser.parse(text)) {
            for (DdlStep step : ((Action.Ddl)
                            planner.plan(statement, catalog, List.of()).action())
                    .plan()
                    .steps()) {
                results.add(step.apply(catalog, context));
                if (results.getLast().catalog() == null) {
                    break;
                }
                assertThat(results.getLast().catalog().version()).isEqualTo(catalog.version() + 1);
                catalog = results.getLast().catalog();
            }
        }
        return this;
    }

    public PlannerFixture copy() {
        PlannerFixture copy = new PlannerFixture();
        copy.catalog = catalog;
        return copy;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public TableDefinition getTable(String name) {
        return catalog.tables().values().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    /** Sets the context of later DDL. */
    public void setContext(StatementContext newContext) {
        context = newContext;
    }

    /** Returns the results of the steps of the last {@link #applyDdl}. */
    public List<DdlStep.Result> getResults() {
        return results;
    }

    public PlannedStatement planStatement(String text, SqlType... declaredTypes) {
        return planner.plan(StatementParser.parse(text).getFirst(), catalog, List.of(declaredTypes));
    }

    public String explainStatement(String text) {
        return String.join(
                "\n", ((Action.Explain) planStatement("EXPLAIN " + text).action()).lines());
    }

    /** Returns the SQLSTATE and message with which {@code text} fails, or {@code no error}. */
    public String describeError(String text) {
        try {
            for (ParsedStatement statement : StatementParser.parse(text)) {
                if (statement.kind() == StatementKind.DDL) {
                    applyDdl(statement.text());
                } else {
                    planner.plan(statement, catalog, List.of());
                }
            }
            return "no error";
        } catch (SqlException e) {
            return e.getState().getCode() + " " + e.getMessage();
        }
    }
}
