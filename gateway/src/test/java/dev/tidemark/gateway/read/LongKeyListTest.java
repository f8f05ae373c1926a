package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongKeyListTest {
    private static final int ID = 0;
    private static final int CODE = 1;
    private static final long MAX_VALUE = 100_000;
    private static final TableDefinition TABLE = TableDefinition.create(
                    100,
                    "lots",
                    TableKind.BASE,
                    List.of(ColumnDefinition.of("id", SqlType.INT8), ColumnDefinition.of("code", SqlType.INT8)),
                    List.of(ID),
                    "lots_pkey")
            .withIndexes(List.of(new TableDefinition.Index(101, "lots_code", List.of(CODE))));

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] codes = random.longs(50_000, 0, MAX_VALUE).toArray();

    @Test
    void requestsDoNotRepeatTheList() {
        ReadSpec spec = createSpec(createMembership(CODE, codes));
        LongKeyList list = LongKeyList.find(spec, TABLE);
        int wholeBytes = Codec.of(ReadSpec.class).encode(spec).length;

        assertThat(Streams.stream(list.divideRead())
                        .mapToInt(part -> Codec.of(ReadSpec.class).encode(part).length)
                        .sum())
                .isLessThan(wholeBytes * 3 / 4);
        assertThat(Codec.of(ReadSpec.class).encode(list.spec().withCondition(KeyCondition.ALL)))
                .hasSizeLessThan(100);
        RowLocalWrite write = new RowLocalWrite(List.of(new RowLocalWrite.Step(spec.filter(), true)), TABLE, 0);
        assertThat(Codec.of(RowLocalWrite.class).encode(list.simplifyWrite(write)))
                .hasSizeLessThan(1000);
    }

    @Test
    void partsAndChangesSelectTheRowsOfTheWholeRead() {
        List<Row> rows = Stream.generate(() -> Row.of(random.nextLong(MAX_VALUE), random.nextLong(MAX_VALUE)))
                .limit(2000)
                .toList();
        Expression ownList = createMembership(CODE, codes);
        for (Expression filter : List.of(
                ownList,
                new Expression.Not(ownList),
                new Expression.And(List.of(ownList, createMembership(ID, codes))),
                new Expression.And(List.of(
                        ownList,
                        createMembership(CODE, LongStream.of(codes).skip(5000).toArray()))))) {
            ReadSpec spec = createSpec(filter);
            LongKeyList list = LongKeyList.find(spec, TABLE);
            List<Row> expected = selectRows(spec, rows);

            assertThat(Streams.stream(list.divideRead()).flatMap(part -> selectRows(part, rows).stream()))
                    .containsExactlyInAnyOrderElementsOf(expected);
            for (long estimate : List.of(0L, 1_000_000L)) {
                assertThat(readInsertions(spec, rows, estimate)).containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    /** Reads the changes of {@code spec} from workers that have inserted {@code rows}, and estimate {@code estimate} changes. */
    private static List<Row> readInsertions(ReadSpec spec, List<Row> rows, long estimate) {
        Function<ReadSpec, UpdateCursor> workers = request -> {
            assertThat(KeyCondition.countKeys(request.condition()))
                    .isLessThanOrEqualTo(estimate == 0 ? rows.size() : 8192);
            Stream<Row> selected = selectRows(request, rows).stream();
            Stream<Row> result = switch (request.reduction()) {
                case ReadSpec.Estimate _ -> Stream.of(Row.of(estimate));
                case ReadSpec.Columns columns -> selected.map(columns::projectRow);
                case null, default -> selected;
            };
            return UpdateCursor.of(result.map(row -> new Update(row, 1)).toList());
        };
        List<Row> changedRows = new ArrayList<>();
        new KeyChangeReader(TABLE, 4, 1024, true, MemoryContext.UNTRACKED, workers, workers)
                .readChanges(spec)
                .drain(update -> changedRows.add(update.row()));
        return changedRows;
    }

    @Test
    void listWithoutAnIndexIsNotDivided() {
        assertThat(LongKeyList.find(createSpec(null), TABLE.withIndexes(List.of())))
                .isNull();
    }

    private ReadSpec createSpec(Expression filter) {
        KeyCondition condition = new KeyCondition.Equal(
                List.of(CODE), LongStream.of(codes).mapToObj(KeyCodec::encode).collect(Collectors.toSet()));
        return new ReadSpec(TABLE.id(), condition, filter, null);
    }

    private static Expression createMembership(int column, long[] values) {
        return new Expression.AnyComparison(
                ComparisonOperator.EQUAL,
                new Expression.Column(column, SqlType.INT8),
                new Expression.Constant(Row.of(LongStream.of(values).boxed().toArray()), SqlType.INT8.toArrayType()));
    }

    private static List<Row> selectRows(ReadSpec spec, List<Row> rows) {
        return rows.stream().filter(RowSelector.compile(spec)::matches).toList();
    }
}
