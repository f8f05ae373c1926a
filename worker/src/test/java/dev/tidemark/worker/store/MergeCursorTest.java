package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class MergeCursorTest {
    @Property(tries = 20, seed = "20270108", shrinking = ShrinkingMode.OFF)
    void mergesAndSeeksLargeKeysAndValues(@ForAll long seed, @ForAll boolean skipsEqualKeys) throws IOException {
        Random random = new Random(seed);
        Path path = Files.createTempDirectory("tidemark-merge");
        NavigableMap<Bytes, Bytes> expected = new TreeMap<>();
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> 1 << 20)) {
            List<Cursor> inputs = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                Set<Bytes> inputKeys = new HashSet<>();
                DeltaBuffer buffer = new DeltaBuffer(0);
                for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
                    Bytes key = drawBytes(random);
                    ByteWriter delta = new ByteWriter(0);
                    DiffList.write(delta, drawBytes(random).getArray(), 1);
                    boolean isNewKey = expected.putIfAbsent(key, Bytes.wrap(delta.toByteArray())) == null;
                    if (inputKeys.add(key) && (isNewKey || skipsEqualKeys)) {
                        buffer.add(key.getArray(), delta.toByteArray());
                    }
                }
                var options =
                        new KeyspaceOptions(ValueKind.REPLACING, false, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
                inputs.add(new RunCursor(DeltaRuns.writeBuffer(directory, options, buffer)));
            }

            Cursor merged = new MergeCursor(inputs, skipsEqualKeys);
            for (int index = 0; index < 20; index++) {
                Bytes lowerKey = drawBytes(random);
                List<Map.Entry<Bytes, Bytes>> actual = new ArrayList<>();
                int limit = 1 + random.nextInt(60);
                for (boolean found = merged.seek(lowerKey.getArray());
                        found && actual.size() < limit;
                        found = merged.next()) {
                    actual.add(Map.entry(Bytes.wrap(merged.copyKey()), Bytes.wrap(merged.copyValue())));
                }
                assertThat(actual)
                        .isEqualTo(expected.tailMap(lowerKey).entrySet().stream()
                                .limit(limit)
                                .toList());
            }
        } finally {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Returns bytes of a length near one of the thresholds, most of which are zero. */
    private static Bytes drawBytes(Random random) {
        int length = List.of(4, 256, Cursor.RETAINED_KEY_BYTES, 70_000).get(random.nextInt(4)) - 1 + random.nextInt(3);
        byte[] bytes = new byte[length];
        bytes[random.nextBoolean() ? length - 1 : random.nextInt(length)] = (byte) random.nextInt(4);
        return Bytes.wrap(bytes);
    }
}
