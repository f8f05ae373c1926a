package dev.tidemark.gateway.transaction;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidemark.gateway.GatewayOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resubmissions of requests that have committed below cluster version 6, whose outcomes list neither queries nor users. */
class UnlistedQueryTest {
    private static final String ADMINISTRATOR = GatewayOptions.DEFAULT_USER.name();
    private static final String CLERK = "clerk";
    private static final String ATOMIC_MODE = "SET tidemark.pipeline_mode = 'atomic'";
    private static final String QUERY = "SELECT balance FROM accounts WHERE id = 1";
    private static final String INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

    private final PipelineSimulation simulation = new PipelineSimulation(1, UnaryOperator.identity());

    @BeforeEach
    void createAccount() {
        simulation.createTables();
        administer("INSERT INTO accounts VALUES (1, 0, 20); CREATE USER clerk READ WRITE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET {id} | BEGIN | {query} | {insert} | COMMIT",
                "SET {id} | BEGIN | {query} FOR SHARE | {query} | {insert}; COMMIT",
                "SET {id} | {query}; {insert}",
                "BEGIN; SET {id}; COMMIT | BEGIN | {query} | {insert} | COMMIT",
                "SET {id} | BEGIN; SELECT 1; COMMIT | {increment}",
                "{atomic}; SET {id} | BEGIN | {query} | {increment} | {query} | COMMIT",
                "{atomic} | BEGIN; SET LOCAL {id} | {query} | {increment} | COMMIT"
            })
    void queryThatTheCommitHasValidatedReturnsItsFirstResult(String request) {
        List<String> first = submitRequest(CLERK, request);
        administer(INCREMENT);

        assertThat(first).noneMatch(response -> response.contains("error"));
        assertThat(submitRequest(CLERK, request)).isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET {id} | {query} | {increment}",
                "SET {id}; {query}; {increment}",
                "SET {id}; {query}; CREATE TABLE notes (id int)",
                "SET {id} | {query}; SET application_name = 'a' | {increment}",
                "SET {id} | BEGIN | {query} | COMMIT | {increment}",
                "SET {id} | BEGIN READ ONLY | {query} | COMMIT | {increment}",
                "{atomic} | BEGIN; SET LOCAL {id} | {query} | COMMIT AND CHAIN | {increment} | COMMIT",
                "{atomic} | BEGIN; SET LOCAL {id} | {query} | ROLLBACK AND CHAIN | {increment} | COMMIT"
            })
    void requestWithAQueryInItsOwnTransactionGetsAnErrorThatReportsTheCommit(String request) {
        assertThat(submitRequest(CLERK, request)).noneMatch(response -> response.contains("error"));
        List<String> balance = submitRequest(CLERK, QUERY);

        assertThat(submitRequest(CLERK, request).getLast()).containsAnyOf("error TM001", "error TM004");
        assertThat(submitRequest(CLERK, QUERY)).isEqualTo(balance);
    }

    @Test
    void blockThatOnlyReadsNeverCommitsWithThePast() {
        submitRequest(CLERK, "SET {id} | {increment}");

        assertThat(submitRequest(CLERK, "SET {id} | BEGIN | {query} | COMMIT").getLast())
                .contains("error TM004");
        assertThat(submitRequest(CLERK, "SET {id} | BEGIN READ ONLY | {query} | COMMIT"))
                .containsExactly("[]", "[]", "[[21]]", "[]");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            SET {id} | {increment}                                            , []
            {atomic} | BEGIN; SET LOCAL {id} | {increment} | COMMIT           , []
            SET {id} | {increment} RETURNING balance                          , [] error TM001
            SET {id} | {query} | {increment}                                  , [] error TM001
            {atomic} | BEGIN; SET LOCAL {id} | {query} | {increment} | COMMIT , [] error TM001
            SET {id} | CREATE TABLE notes (id int)                            , [] error TM001
            """)
    void userWhoMayNoLongerWriteLearnsOfTheCommit(String request, String expectedResponse) {
        submitRequest(CLERK, request);
        administer("ALTER USER clerk READ ONLY; CREATE USER viewer READ ONLY");

        assertThat(submitRequest(CLERK, request).getLast()).isEqualTo(expectedResponse);
        assertThat(submitRequest("viewer", request).getLast()).isEqualTo("[] error 42501");
    }

    /** Nothing in the outcome tells that the query is that of its own user. */
    @Test
    void userWhoMayNoLongerReadLearnsOfTheCommit() throws Exception {
        String request = "{atomic} | BEGIN; SET LOCAL {id} | {query} | {increment} | COMMIT";
        submitRequest(CLERK, request);
        administer("ALTER USER clerk RESTRICTED");

        String response = submitRequest(CLERK, request).getLast();

        expectFailure("K843", () -> assertThat(response).isEqualTo("[] error TM001"));
    }

    private void administer(String statements) {
        assertThat(submitRequest(ADMINISTRATOR, statements)).containsExactly("[]");
    }

    /** Sends each part of {@code request} between bars as one query string, up to the first error. Returns the rows and the error of each. */
    private List<String> submitRequest(String userName, String request) {
        String text = request.replace("{id}", "tidemark.request_id = 'order'")
                .replace("{atomic}", ATOMIC_MODE)
                .replace("{query}", QUERY)
                .replace("{increment}", INCREMENT)
                .replace("{insert}", "INSERT INTO audit VALUES (1, 1)");
        List<String> responses = new ArrayList<>();
        simulation.platform.runInBackground(() -> {
            SimulatedConnection connection = simulation.openConnection(userName, false);
            for (String part : Splitter.on('|').split(text)) {
                Exchange exchange = connection.sendPipeline(
                        List.of(Command.create(Command.Kind.QUERY, part, ""), Command.SYNC), true, 0);
                List<List<String>> rows = exchange.completions.stream()
                        .flatMap(completion -> completion.rows().stream())
                        .toList();
                responses.add(rows + (exchange.errorState == null ? "" : " error " + exchange.errorState));
                if (exchange.errorState != null) {
                    break;
                }
            }
            connection.close();
        });
        simulation.platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        return responses;
    }
}
