package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overwrites each region of a run file in turn. Every look-up must then find its key or report the damage. */
class RunDamageTest {
    private static final int KEY_COUNT = 1_500;
    private static final int REGION_BYTES = 40;

    @TempDir
    Path path;

    @ParameterizedTest
    @CsvSource({"true, 0", "true, -1", "false, 0", "false, -1"})
    void damageChangesNoAnswer(boolean isOpen, byte fillValue) throws IOException {
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> 0)) {
            Run original = writeRun(directory, KEY_COUNT, new byte[] {1});
            Path runFile = directory.getFile(original.getId());
            byte[] intact = Files.readAllBytes(runFile);
            int detectedCount = 0;
            try (RandomAccessFile file = new RandomAccessFile(runFile.toFile(), "rw")) {
                for (int offset = 0; offset < intact.length; offset += REGION_BYTES) {
                    byte[] damage = new byte[Math.min(REGION_BYTES, intact.length - offset)];
                    Arrays.fill(damage, fillValue);
                    file.seek(offset);
                    file.write(damage);
                    try (RunDirectory reopened = new RunDirectory(path, Set.of(original.getId()), () -> 0)) {
                        detectedCount +=
                                detectsDamage(() -> isOpen ? original : reopened.openRun(original.getId()), offset)
                                        ? 1
                                        : 0;
                    }
                    file.seek(offset);
                    file.write(intact, offset, damage.length);
                }
            }
            assertThat(detectedCount).isGreaterThan(intact.length / REGION_BYTES - 3);
            assertThat(detectsDamage(() -> original, -1)).isFalse();
        }
    }

    /** The first reads let the JIT compile the accesses, which then report a fault only at a later safepoint. */
    @ParameterizedTest
    @CsvSource({"40000, 100", "40, 100000"})
    void truncationOfAnOpenRunIsReportedByTheReadThatMeetsIt(int keyCount, int valueBytes) throws IOException {
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> 0)) {
            Run run = writeRun(directory, keyCount, new byte[valueBytes]);
            RunCursor cursor = new RunCursor(run);
            for (int round = 0; round < 30; round++) {
                assertThat(countReadableKeys(run, cursor, keyCount, 1)).isEqualTo(keyCount);
            }
            byte[] lastValue = cursor.copyValue();
            int stride = keyCount / 40;
            try (RandomAccessFile file =
                    new RandomAccessFile(directory.getFile(run.getId()).toFile(), "rw")) {
                for (int removedBytes = 1 << 10; removedBytes < run.getByteCount(); removedBytes += removedBytes / 8) {
                    file.setLength(run.getByteCount() - removedBytes);
                    countReadableKeys(run, new RunCursor(run), keyCount, stride);
                }
                file.setLength(0);
            }
            if (valueBytes > 1 << 16) {
                assertThatThrownBy(cursor::copyValue).isInstanceOf(CorruptDataException.class);
            } else {
                assertThat(cursor.copyValue()).isEqualTo(lastValue);
            }
            assertThat(countReadableKeys(run, new RunCursor(run), keyCount, stride))
                    .isZero();
        }
    }

    private static int countReadableKeys(Run run, RunCursor firstCursor, int keyCount, int stride) {
        RunCursor cursor = firstCursor;
        int readableCount = 0;
        for (int number = 0; number < keyCount; number += stride) {
            byte[] key = createKey(number);
            try {
                Verify.verify(cursor.seekVersion(key, Long.MAX_VALUE)
                        && run.mightContain(key, Keys.getHash(key, key.length)));
                readableCount++;
            } catch (CorruptDataException _) {
                cursor = new RunCursor(run);
            }
            MappingFaults.throwPendingError();
        }
        return readableCount;
    }

    private static boolean detectsDamage(Supplier<Run> run, int damagedOffset) {
        try {
            Layer layer = new RunLayer(run.get(), null, 0, 0, 0);
            for (int number = 0; number < KEY_COUNT; number++) {
                byte[] key = createKey(number);
                if (layer.findVersion(key, Keys.getHash(key, key.length), Long.MAX_VALUE, null) == null) {
                    throw new AssertionError("damage at offset " + damagedOffset + " hides key " + number);
                }
            }
            return false;
        } catch (CorruptDataException _) {
            return true;
        }
    }

    private static Run writeRun(RunDirectory directory, int keyCount, byte[] value) {
        DeltaBuffer buffer = new DeltaBuffer(0);
        for (int number = 0; number < keyCount; number++) {
            ByteWriter delta = new ByteWriter(0);
            DiffList.write(delta, value, 1);
            buffer.add(createKey(number), delta.toByteArray());
        }
        var options = new KeyspaceOptions(ValueKind.REPLACING, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
        return DeltaRuns.writeBuffer(directory, options, buffer);
    }

    private static byte[] createKey(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
