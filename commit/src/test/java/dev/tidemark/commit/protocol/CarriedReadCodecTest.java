package dev.tidemark.commit.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CarriedReadCodecTest {
    private static final int KEY_COUNT = 4;

    @Property(seed = "1", tries = 3000)
    void decodesTheReadsThatItEncoded(@ForAll long seed) {
        Random random = new Random(seed);
        List<TableChanges> changes = new ArrayList<>();
        List<StatementRequest> statements = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            List<TableChanges> tables = random.ints(2, 1, 3)
                    .distinct()
                    .mapToObj(tableId -> drawChanges(tableId, random))
                    .toList();
            boolean hasEffect = random.nextInt(8) > 0;
            changes.addAll(hasEffect ? tables : List.of());
            statements.add(new StatementRequest(
                    null, hasEffect ? new EncodedEffect(ChangeCursor.encode(tables), Bytes.EMPTY) : null, null, null));
        }
        List<CarriedRead> reads =
                Stream.generate(() -> drawRead(random)).limit(random.nextInt(4)).toList();

        assertThat(CarriedReadCodec.decodeReads(CarriedReadCodec.encodeReads(reads, changes), statements))
                .isEqualTo(reads);
    }

    @Test
    void repeatsNeitherInsertedKeysNorChangedRows() {
        List<RowChange> changes = LongStream.range(0, 100)
                .mapToObj(id ->
                        new RowChange(KeyCodec.encode(id), id == 0 ? Row.of(id, "x".repeat(100)) : null, Row.of(id)))
                .toList();
        CarriedRead read = new CarriedRead(
                createKeyRead(1, LongStream.range(0, 100)), List.of(new Update(Row.of(0L, "x".repeat(100)), 1)));

        assertThat(CarriedReadCodec.encodeReads(List.of(read), List.of(new TableChanges(1, false, changes)))
                        .getLength())
                .isLessThan(20);
    }

    @Test
    void storedSizeOfAnUpdateCoversBothRows() {
        RowChange change =
                new RowChange(KeyCodec.encode(1L), Row.of(1L, "x".repeat(1000), 0L), Row.of(1L, "x".repeat(1000), 1L));
        EncodedEffect effect = new EncodedEffect(
                ChangeCursor.encode(List.of(new TableChanges(1, false, List.of(change)))), Bytes.EMPTY);

        assertThat(effect.changes().getLength()).isLessThan(1100);
        assertThat(effect.storedBytes()).isBetween(2000L, 2200L);
    }

    private static TableChanges drawChanges(int tableId, Random random) {
        return new TableChanges(
                tableId,
                random.nextInt(8) == 0,
                random.longs(random.nextInt(4), 0, KEY_COUNT)
                        .distinct()
                        .mapToObj(id -> new RowChange(
                                KeyCodec.encode(id), random.nextBoolean() ? null : Row.of(id, 0L), Row.of(id, 1L)))
                        .toList());
    }

    private static CarriedRead drawRead(Random random) {
        int tableId = random.nextInt(1, 3);
        return new CarriedRead(
                random.nextInt(4) == 0
                        ? ReadSpec.of(tableId, KeyCondition.ALL)
                        : createKeyRead(tableId, random.longs(random.nextInt(6), 0, KEY_COUNT)),
                random.longs(random.nextInt(4), 0, KEY_COUNT)
                        .mapToObj(id -> new Update(Row.of(id, random.nextLong(2)), random.nextInt(1, 3)))
                        .toList());
    }

    private static ReadSpec createKeyRead(int tableId, LongStream ids) {
        return ReadSpec.of(
                tableId,
                new KeyCondition.Equal(
                        List.of(0), ids.mapToObj(KeyCodec::encode).collect(Collectors.toSet())));
    }
}
