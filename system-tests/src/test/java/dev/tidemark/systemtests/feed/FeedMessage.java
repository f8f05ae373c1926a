package dev.tidemark.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message of {@code pgoutput} with text values. */
sealed interface FeedMessage {
    long EPOCH_MICROS = 946_684_800_000_000L;

    record Begin(long position, long commitPosition, long timestamp) implements FeedMessage {}

    record Commit(long position, long commitPosition, long endPosition) implements FeedMessage {}

    record Description(int tableId, String name, char identity, List<DescribedColumn> columns) implements FeedMessage {}

    /** Precedes the description of a table with a column of a type that is not built in. */
    record TypeName(int oid, String name) implements FeedMessage {}

    record DescribedColumn(String name, boolean isKey, int typeOid, int typeModifier) {}

    /** {@code tuples} has the old row under K or O, and the new one under N. */
    record Change(long position, char type, int tableId, Map<Character, List<@Nullable String>> tuples)
            implements FeedMessage {}

    static FeedMessage decodeMessage(long position, ByteBuffer data) {
        char type = (char) data.get();
        FeedMessage message = switch (type) {
            case 'B' -> {
                Begin begin = new Begin(position, data.getLong(), data.getLong() + EPOCH_MICROS);
                assertThat(data.getInt()).as("transaction id").isNotZero();
                yield begin;
            }
            case 'C' -> {
                assertThat(data.get()).as("flags").isZero();
                Commit commit = new Commit(position, data.getLong(), data.getLong());
                data.getLong();
                yield commit;
            }
            case 'Y' -> new TypeName(data.getInt(), decodeName(data) + "." + decodeName(data));
            case 'R' -> decodeDescription(data);
            case 'I', 'U', 'D' -> new Change(position, type, data.getInt(), decodeTuples(data));
            default -> throw new AssertionError("unexpected message type " + type);
        };
        Verify.verify(!data.hasRemaining(), "%s is followed by further bytes", message);
        return message;
    }

    private static Description decodeDescription(ByteBuffer data) {
        int tableId = data.getInt();
        String name = decodeName(data) + "." + decodeName(data);
        char identity = (char) data.get();
        List<DescribedColumn> columns = new ArrayList<>();
        for (int count = data.getShort(); count > 0; count--) {
            boolean isKey = data.get() == 1;
            columns.add(new DescribedColumn(decodeName(data), isKey, data.getInt(), data.getInt()));
        }
        return new Description(tableId, name, identity, columns);
    }

    private static Map<Character, List<@Nullable String>> decodeTuples(ByteBuffer data) {
        Map<Character, List<@Nullable String>> tuples = new LinkedHashMap<>();
        while (data.hasRemaining()) {
            List<@Nullable String> values = new ArrayList<>();
            tuples.put((char) data.get(), values);
            for (int count = data.getShort(); count > 0; count--) {
                byte kind = data.get();
                byte[] value = new byte[kind == 'n' ? 0 : data.getInt()];
                data.get(value);
                values.add(
                        kind == 'n'
                                ? null
                                : kind == 't'
                                        ? new String(value, StandardCharsets.UTF_8)
                                        : HexFormat.of().formatHex(value));
            }
        }
        return tuples;
    }

    private static String decodeName(ByteBuffer data) {
        ByteArrayOutputStream name = new ByteArrayOutputStream();
        for (byte next = data.get(); next != 0; next = data.get()) {
            name.write(next);
        }
        return name.toString(StandardCharsets.UTF_8);
    }
}
