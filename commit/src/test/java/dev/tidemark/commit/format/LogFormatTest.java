package dev.tidemark.commit.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Interval;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LogFormatTest {
    private static final RowChange UPDATE =
            new RowChange(KeyCodec.encode(1L), Row.of(1L, "north", 2L), Row.of(1L, "north", 3L));

    @Property(seed = "1", tries = 2000)
    void sectionDecodesToItsRecords(@ForAll long seed) {
        Random random = new Random(seed);
        ByteWriter section = new ByteWriter(1);
        List<PartitionRecord> expected = new ArrayList<>();
        long timestamp = 0;
        for (int count = random.nextInt(5); count > 0; count--) {
            if (random.nextInt(4) == 0) {
                expected.add(new PartitionRecord.Chunk(count, 5, Bytes.EMPTY));
                LogFormat.writePartitionRecord(section, expected.getLast());
                continue;
            }
            List<RowChange> changes = Stream.generate(() -> drawChange(random))
                    .limit(random.nextInt(1, 4))
                    .toList();
            long offset = random.nextLong(1L << random.nextInt(52));
            timestamp += offset;
            int tableId = random.nextInt(-3, 300);
            LogFormat.startChanges(section, tableId, offset, changes.size());
            changes.forEach(change -> EncodedChange.write(section, change));
            expected.add(new PartitionRecord.Changes(tableId, timestamp, changes));
        }
        assertThat(LogFormat.decodeSection(Bytes.wrap(section.toByteArray()))).isEqualTo(expected);
    }

    @Property(seed = "2", tries = 2000)
    void viewReturnsEachPartOfTheChange(@ForAll long seed) {
        Random random = new Random(seed);
        RowChange change = drawChange(random);
        RowChange other = drawChange(random);
        EncodedChange view = encodeChange(change);

        assertThat(view.decode()).isEqualTo(change);
        assertThat(view.readNewRow()).isEqualTo(change.newRow());
        assertThat(view.hasKey(change.key())).isTrue();
        assertThat(view.hasSameKey(encodeChange(other))).isEqualTo(change.key().equals(other.key()));
        if (change.newRow() instanceof Row row) {
            int column = random.nextInt(row.getWidth());
            ByteWriter key = new ByteWriter(1);
            assertThat(view.writeNewKey(key, new int[] {column})).isTrue();
            assertThat(Bytes.wrap(key.toByteArray())).isEqualTo(KeyCodec.encode(row.get(column)));
            assertThat(view.getNewRowLength()).isEqualTo(row.getEncoded().length);
            if (change.oldRow() instanceof Row oldRow
                    && column < oldRow.getWidth()
                    && view.keepsColumns(new int[] {column})) {
                assertThat(Row.of(row.get(column)).getEncoded())
                        .isEqualTo(Row.of(oldRow.get(column)).getEncoded());
            }
        }
    }

    @Test
    void readsTheSectionsOfBothVersions() {
        List<PartitionRecord> expected = List.of(new PartitionRecord.Changes(5, 7, List.of(UPDATE)));
        assertThat(decodeHex("01 27658e46 07 0a 0e 01 07 022101 0c03030204056e6f7274680304 0c03030204056e6f7274680306"))
                .isEqualTo(expected);
        assertThat(decodeHex("02 01 0a 0e 0f 0c03030204056e6f7274680304 0c 0b02020306 00"))
                .isEqualTo(expected);
        assertThatThrownBy(() -> decodeHex("03 00")).hasMessageContaining("version 3");
    }

    @Test
    void omitsTheKeyAndTheUnchangedColumns() {
        ByteWriter writer = new ByteWriter(1);
        EncodedChange.write(writer, UPDATE);
        assertThat(writer.getLength()).isEqualTo(21);
        assertThat(encodeChange(UPDATE).keepsColumns(new int[] {0, 1})).isTrue();
        assertThat(encodeChange(UPDATE).keepsColumns(new int[] {0, 2})).isFalse();

        Row withRowId = Row.of("north", 2L, 123_456_789L);
        writer.reset();
        EncodedChange.write(writer, new RowChange(KeyCodec.encode(123_456_789L), null, withRowId));
        assertThat(writer.getLength()).isEqualTo(withRowId.getEncoded().length + 2);
    }

    private static List<PartitionRecord> decodeHex(String section) {
        return LogFormat.decodeSection(Bytes.wrap(HexFormat.of().parseHex(section.replace(" ", ""))));
    }

    private static EncodedChange encodeChange(RowChange change) {
        ByteWriter writer = new ByteWriter(1);
        writer.writeByte(0);
        EncodedChange.write(writer, change);
        return new EncodedChange(writer.toByteArray(), 1);
    }

    private static RowChange drawChange(Random random) {
        int width = random.nextInt(1, random.nextInt(8) == 0 ? 40 : 6);
        @Nullable Object[] values = new Object[width];
        Arrays.setAll(values, _ -> drawValue(random));
        @Nullable Object[] changed = Arrays.copyOf(values, width + (random.nextInt(8) == 0 ? 1 : 0));
        random.ints(random.nextInt(4), 0, width).forEach(column -> changed[column] = drawValue(random));
        Row oldRow = random.nextInt(3) == 0 ? null : Row.of(values);
        Row newRow = oldRow != null && random.nextInt(3) == 0 ? null : Row.of(changed);
        List<Integer> keyColumns = switch (random.nextInt(3)) {
            case 0 -> IntStream.range(0, random.nextInt(width + 1)).boxed().toList();
            case 1 -> List.of(width - 1);
            default -> random.ints(random.nextInt(1, 3), 0, width).boxed().toList();
        };
        return new RowChange(
                KeyCodec.encodeColumns(Objects.requireNonNullElse(oldRow, newRow), keyColumns), oldRow, newRow);
    }

    private static @Nullable Object drawValue(Random random) {
        return switch (random.nextInt(10)) {
            case 0 -> null;
            case 1 -> "\0x".repeat(random.nextInt(3) * 40);
            case 2 -> BigDecimal.ONE.setScale(random.nextInt(3));
            case 3 -> random.nextBoolean() ? 0.0 : -0.0;
            case 4 -> new PaddedText("x", random.nextInt(3));
            case 5 -> new UUID(random.nextLong(), 1);
            case 6 -> Row.of(random.nextBoolean(), new Interval(1, random.nextInt(2), 0));
            default -> Long.valueOf(random.nextLong() >> random.nextInt(64));
        };
    }
}
