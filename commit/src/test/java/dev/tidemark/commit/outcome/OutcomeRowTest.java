package dev.tidemark.commit.outcome;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.TransactionId.Request;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeRowTest {
    private static final StatementOutput OUTPUT = new StatementOutput(1, List.of(new Update(Row.of(7L), 1)), false, 5);

    @Test
    void readsRowOfFirstRelease() {
        // The component mask, committed, one output with a row count of 3 and no rows, and no stage.
        Bytes details = Bytes.wrap(HexFormat.of().parseHex("0701010f0600000000"));

        assertThat(OutcomeRow.decode(Row.of("id/2", 0L, 40L, details)))
                .containsExactly(new Outcome(
                        new Request("id/2"), 40, true, List.of(new StatementOutput(3, List.of(), false, 0)), 0, null));
    }

    @Test
    void readsRowOfSecondRelease() {
        // Version 8, committed, no stage, and two transactions with one output each, whose row counts are 3 and 1.
        Bytes details = Bytes.wrap(HexFormat.of().parseHex("080100" + "010f06000000" + "010f02000000"));

        assertThat(OutcomeRow.decode(Row.of("id", 0L, 40L, details)))
                .containsExactly(
                        new Outcome(
                                new Request("id"),
                                39,
                                true,
                                List.of(new StatementOutput(3, List.of(), false, 0)),
                                0,
                                null),
                        new Outcome(
                                new Request("id/2"),
                                40,
                                true,
                                List.of(new StatementOutput(1, List.of(), false, 0)),
                                0,
                                null));
    }

    @Test
    void onlyACompactRecordOfAPermanentIdOutlastsTheRetention() {
        OutcomeSignature signature = OutcomeSignature.create(new long[] {-5}, null);
        for (String text : List.of("id", "timed:5:id")) {
            Request id = Request.parse(text);
            OutcomeRow row = OutcomeRow.startCommitted(id, 0);
            row.addTransaction(signature.encode(), 1);
            row.addOutput(OUTPUT.encode());
            Map<Integer, Row> rows = createRows(row);

            assertThat(OutcomeRow.decode(rows.remove(SystemTables.EXPIRING_OUTCOMES.id())))
                    .containsExactly(new Outcome(id, 40, true, List.of(OUTPUT), 0, signature));
            Outcome compact =
                    new Outcome(id, 40, true, List.of(new StatementOutput(1, List.of(), false, 5)), 0, signature);
            assertThat(rows.values().stream().flatMap(stored -> OutcomeRow.decode(stored).stream()))
                    .containsExactlyElementsOf(text.equals("id") ? List.of(compact) : List.of());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "timed:",
                "timed:5",
                "timed:5:",
                "timed::a",
                "timed:-5:a",
                "timed:05:a",
                "timed:5s:a",
                "timed:9999999999999999:a"
            })
    void malformedTimedIdIsRefused(String text) {
        assertThatThrownBy(() -> Request.parse(text)).hasMessageContaining("must have the form");
    }

    @Test
    void followersHaveConsecutiveTimestampsUnlessTheyShareAStage() {
        assertThat(encodeAndDecode(new TransactionId.Session("s", 9), 0))
                .containsExactly(
                        new Outcome(new TransactionId.Session("s", 9), 39, true, List.of(), 0, null),
                        new Outcome(new TransactionId.Session("s", 10), 40, true, List.of(OUTPUT, OUTPUT), 0, null));
        assertThat(encodeAndDecode(new Request("id/65"), 3))
                .containsExactly(
                        new Outcome(new Request("id/65"), 40, true, List.of(), 3, null),
                        new Outcome(new Request("id/66"), 40, true, List.of(OUTPUT, OUTPUT), 3, null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a",
                "",
                "/",
                "a/",
                "a/1",
                "a/2",
                "a/65",
                "a/065",
                "a/+65",
                "a/-63",
                "a/65/65",
                "a/2147483585",
                "a/99999999999"
            })
    void lookUpFindsTheRowOfEveryFollower(String text) {
        for (int number = 1; number <= 200; number++) {
            Request first = Request.createNumbered(text, number);
            for (int distance = 1; first.findFollower(distance) instanceof Request follower; distance++) {
                assertThat(follower.getBlockStart())
                        .as("block start of %s", follower)
                        .isEqualTo(first);
            }
        }
    }

    private static List<Outcome> encodeAndDecode(TransactionId firstId, long stageId) {
        OutcomeRow row = OutcomeRow.startCommitted(firstId, stageId);
        row.addTransaction(null, 0);
        row.addTransaction(null, 2);
        row.addOutput(OUTPUT.encode());
        row.addOutput(OUTPUT.encode());
        return OutcomeRow.decode(createRows(row).get(SystemTables.EXPIRING_OUTCOMES.id()));
    }

    private static Map<Integer, Row> createRows(OutcomeRow row) {
        Map<Integer, Row> rowsByTableId = new HashMap<>();
        row.createInsertions(
                40,
                (tableId, insertion) -> rowsByTableId.put(
                        tableId, Row.wrapEncoded(insertion.newRow().getEncoded())));
        return rowsByTableId;
    }
}
