package dev.tidemark.commit.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.TransactionId.Request;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.HexFormat;
import java.util.List;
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
                        new Request("id/2"), 40, true, List.of(new StatementOutput(3, List.of(), false, 0)), 0));
    }

    @Test
    void followersHaveConsecutiveTimestampsUnlessTheyShareAStage() {
        assertThat(encodeAndDecode(new TransactionId.Session("s", 9), 0))
                .containsExactly(
                        new Outcome(new TransactionId.Session("s", 9), 39, true, List.of(), 0),
                        new Outcome(new TransactionId.Session("s", 10), 40, true, List.of(OUTPUT, OUTPUT), 0));
        assertThat(encodeAndDecode(new Request("id/65"), 3))
                .containsExactly(
                        new Outcome(new Request("id/65"), 40, true, List.of(), 3),
                        new Outcome(new Request("id/66"), 40, true, List.of(OUTPUT, OUTPUT), 3));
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
        row.addTransaction(0);
        row.addTransaction(2);
        row.addOutput(OUTPUT.encode());
        row.addOutput(OUTPUT.encode());
        return OutcomeRow.decode(
                Row.wrapEncoded(row.createInsertion(40).newRow().getEncoded()));
    }
}
