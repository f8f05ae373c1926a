package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.HOME;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/KafkaIngest.java} on a cluster, with the Kafka client's own test double in place of a broker. */
class KafkaExampleTest extends ThreeNodeFixture {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final long END_OFFSET = 20_000;

    /** Its surrogate pairs cross every even or every odd offset within a batch. */
    private static final String LONG_PAYLOAD = (Character.toString(0x1F69A).repeat(40_000) + "x").repeat(2);

    @AutoClose
    private URLClassLoader loader;

    private Class<?> example;

    @BeforeEach
    void compileExample(@TempDir Path classDirectory) throws Exception {
        String source = HOME.resolve("examples/KafkaIngest.java").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", classDirectory.toString(), source))
                .isZero();
        loader = new URLClassLoader(
                new URL[] {classDirectory.toUri().toURL()}, getClass().getClassLoader());
        example = loader.loadClass("KafkaIngest");
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "DROP TABLE IF EXISTS example_events, example_offsets");
        }
    }

    @Test
    void stopsInsteadOfSkippingRecordsThatKafkaHasDeleted() throws Exception {
        Map<?, ?> settings =
                (Map<?, ?>) example.getMethod("createSettings", String.class).invoke(null, "");
        String resetStrategy = String.valueOf(settings.get("auto.offset.reset"));
        Method ingest = example.getMethod("ingestTopic", String.class, Consumer.class, String.class);

        assertThatThrownBy(() -> ingest.invoke(
                        null, cluster.getJdbcUrl(), new RetainedRange(resetStrategy, 100, 110), PARTITION.topic()))
                .hasCauseInstanceOf(WakeupException.class);
        assertThatThrownBy(() -> ingest.invoke(
                        null, cluster.getJdbcUrl(), new RetainedRange(resetStrategy, 111, 120), PARTITION.topic()))
                .hasCauseInstanceOf(OffsetOutOfRangeException.class);
        try (Connection connection = cluster.connect()) {
            assertThat(
                            listRows(
                                    connection,
                                    "SELECT count(*), max(kafka_offset), (SELECT next_offset FROM example_offsets) FROM example_events"))
                    .containsExactly(List.of("9", "108", "110"));
            assertThat(listRows(connection, "SELECT DISTINCT payload = '" + LONG_PAYLOAD + "' FROM example_events"))
                    .containsExactly(List.of("t"));
        }
    }

    @Test
    void competingConsumersStoreEachRecordOnce() throws Exception {
        try (Connection connection = cluster.connect()) {
            Method ingest = example.getMethod("ingestTopic", String.class, Consumer.class, String.class);
            runConsumer(ingest, 0, END_OFFSET / 10);
            CompletableFuture<Void> competitor =
                    CompletableFuture.runAsync(() -> runConsumer(ingest, 1, END_OFFSET), Thread.ofPlatform()::start);
            runConsumer(ingest, 2, END_OFFSET);
            competitor.join();

            assertThat(listRows(connection, "SELECT kafka_offset, payload FROM example_events ORDER BY 1"))
                    .isEqualTo(LongStream.range(0, END_OFFSET)
                            .filter(KafkaExampleTest::hasRecord)
                            .mapToObj(offset -> List.of(String.valueOf(offset), formatPayload(offset)))
                            .toList());
        }
    }

    private void runConsumer(Method ingest, long seed, long endOffset) {
        assertThatThrownBy(() -> ingest.invoke(
                        null,
                        cluster.getJdbcUrl() + "&ApplicationName=consumer",
                        new TopicReader(seed, endOffset),
                        PARTITION.topic()))
                .hasCauseInstanceOf(WakeupException.class);
    }

    private void terminateConsumers() {
        try (Connection connection = cluster.connect()) {
            String sessions = "SELECT session_id FROM tidemark.sessions WHERE application_name = 'consumer'";
            for (List<String> session : listRows(connection, sessions)) {
                listRows(connection, "SELECT * FROM tidemark.terminate_session('" + session.getFirst() + "')");
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Compaction and transaction markers leave gaps in the offsets. */
    private static boolean hasRecord(long offset) {
        return offset % 7 != 3;
    }

    private static String formatPayload(long offset) {
        return "{\"id\": " + offset + ",\n\"path\": \"\\.\"}";
    }

    /** A partition whose offsets before {@code firstOffset} are deleted. The last before {@code endOffset} is a transaction marker. */
    private static final class RetainedRange extends MockConsumer<String, String> {
        private final boolean resetsOffset;
        private final long firstOffset;
        private final long endOffset;

        RetainedRange(String resetStrategy, long firstOffset, long endOffset) {
            super(resetStrategy);
            resetsOffset = !resetStrategy.equals("none");
            this.firstOffset = firstOffset;
            this.endOffset = endOffset;
            updateBeginningOffsets(Map.of(PARTITION, firstOffset));
            updateEndOffsets(Map.of(PARTITION, endOffset));
        }

        @Override
        public synchronized ConsumerRecords<String, String> poll(Duration timeout) {
            if (assignment().isEmpty()) {
                rebalance(List.of(PARTITION));
                return super.poll(timeout);
            }
            if (position(PARTITION) == endOffset) {
                throw new WakeupException();
            }
            if (resetsOffset && position(PARTITION) < firstOffset) {
                seek(PARTITION, firstOffset);
            }
            LongStream.range(firstOffset, endOffset - 1)
                    .forEach(offset ->
                            addRecord(new ConsumerRecord<>(PARTITION.topic(), 0, offset, "key", LONG_PAYLOAD)));
            ConsumerRecords<String, String> records = super.poll(timeout);
            seek(PARTITION, endOffset);
            return records;
        }
    }

    /** Delivers batches of random sizes, sometimes loses and regains its partition, and stops once it stays at {@code endOffset}. */
    private final class TopicReader extends MockConsumer<String, String> {
        private final Random random;
        private final long endOffset;
        private int pollCount;

        TopicReader(long seed, long endOffset) {
            super("earliest");
            this.endOffset = endOffset;
            random = new Random(seed);
            updateBeginningOffsets(Map.of(PARTITION, 0L));
        }

        @Override
        public synchronized ConsumerRecords<String, String> poll(Duration timeout) {
            if (pollCount++ % 10 == 0) {
                rebalance(List.of());
                rebalance(List.of(PARTITION));
                seek(PARTITION, 0);
            }
            long startOffset = position(PARTITION);
            if (startOffset >= endOffset) {
                throw new WakeupException();
            }
            LongStream.range(startOffset, Math.min(endOffset, startOffset + random.nextInt(2, 800)))
                    .filter(KafkaExampleTest::hasRecord)
                    .forEach(offset -> addRecord(
                            new ConsumerRecord<>(PARTITION.topic(), 0, offset, "key", formatPayload(offset))));
            if (pollCount % 7 == 0) {
                terminateConsumers();
            }
            return super.poll(timeout);
        }
    }
}
