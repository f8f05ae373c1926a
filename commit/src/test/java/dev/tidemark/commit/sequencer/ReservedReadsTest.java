package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static dev.tidemark.commit.sequencer.SequencerFixture.selectKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.SequencerFixture.RequestDraft;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.Functions;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No read set makes a reservation throw on the sequencer's thread, or cost in proportion to its size. */
class ReservedReadsTest {
    private static final int READ_COUNT = 50_000;

    private final SequencerFixture log = new SequencerFixture();

    @Test
    void manyEqualityReadsDeferOnlyTheirKeys() {
        reserveReads(LongStream.range(0, READ_COUNT)
                .mapToObj(SequencerFixture::selectKey)
                .toList());

        assertThat(log.draftInsert(READ_COUNT - 1).submit()).isNotDone();
        assertThat(log.draftInsert(READ_COUNT).submit()).isDone();
    }

    @Test
    void manyRangeReadsDeferTheWholeTable() {
        reserveReads(LongStream.range(0, READ_COUNT)
                .mapToObj(id -> ReadSpec.of(TABLE.id(), createRange(0, id, id + 1)))
                .toList());

        assertThat(log.draftInsert(READ_COUNT).submit()).isNotDone();
    }

    @Test
    void rowForWhichAFilterThrowsIsDeferred() {
        Expression illTypedFilter = Functions.BUILT_IN.resolveOperator(
                "~~", new Expression.Column(1, SqlType.TEXT), new Expression.Constant("%", SqlType.TEXT));
        reserveReads(List.of(selectKey(1), new ReadSpec(TABLE.id(), selectKey(2).condition(), illTypedFilter, null)));

        assertThat(log.draftInsert(2).submit()).isNotDone();
        assertThat(log.draftInsert(3).submit()).isDone();
    }

    @Test
    void readOfDroppedTableIsRefused() {
        RequestDraft request = log.draftInsert(1)
                .withRead(ReadSpec.of(TABLE.id() + 1, KeyCondition.ALL))
                .withReservation(7);

        assertThat(request.submit().getNow(null))
                .isInstanceOfSatisfying(
                        SequencerResponse.Refused.class,
                        refused -> assertThat(refused.error().state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }

    @Test
    void randomReadsCoverEveryRowThatTheySelect() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int rangePercent = random.nextInt(100);
            List<ReadSpec> specs = Stream.generate(() -> createRandomRead(random, rangePercent))
                    .limit(1 + random.nextInt(100))
                    .toList();
            ReservedReads reads = ReservedReads.compileReads(specs);
            for (int count = 0; count < 50; count++) {
                Row row = Row.of(random.nextLong(200), random.nextLong(200));
                if (specs.stream().anyMatch(spec -> RowSelector.compile(spec).matches(row))) {
                    assertThat(reads.coversRow(row)).as("%s in %s", row, specs).isTrue();
                }
            }
        }
    }

    private static ReadSpec createRandomRead(Random random, int rangePercent) {
        int column = random.nextInt(2);
        long value = random.nextLong(200);
        return ReadSpec.of(
                TABLE.id(),
                random.nextInt(100) < rangePercent
                        ? createRange(column, value, value + 3)
                        : new KeyCondition.Equal(List.of(column), Set.of(KeyCodec.encode(value))));
    }

    private static KeyCondition createRange(int column, long lower, long upper) {
        return new KeyCondition.Range(List.of(column), KeyCodec.encode(lower), KeyCodec.encode(upper));
    }

    /** {@code reads} must select the row 1. */
    private void reserveReads(List<ReadSpec> reads) {
        RequestDraft request = log.draftInsert(-1).withReads(reads).withReservation(7);
        log.draftInsert(1).submit();
        assertThat(((SequencerResponse.Mismatch) request.submit().getNow(null)).reserved())
                .isTrue();
    }
}
