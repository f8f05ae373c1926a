package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which memory is not counted, not bounded or not spilled. */
class KnownMemoryIssuesTest extends SingleNodeFixture {
    @Test
    void sortedInsertSelectWithIdentityColumnCatchesUpWithANewFirstRow() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE sources (id int PRIMARY KEY, body text)",
                "CREATE TABLE copies (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text)",
                "INSERT INTO sources SELECT n, repeat('c', 10000) FROM generate_series(1, 36000) n",
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN",
                "INSERT INTO copies (body) SELECT body FROM sources ORDER BY id");
        executeAll(openConnections(1).getFirst(), "UPDATE sources SET id = 0 WHERE id = 1");
        expectFailure(
                "K131",
                () -> assertThat(executeForOutcome(connection, "COMMIT")).isEqualTo(SUCCESS));
    }
}
