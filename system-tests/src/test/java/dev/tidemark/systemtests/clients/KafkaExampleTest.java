package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.HOME;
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
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/KafkaIngest.java} on a cluster, with the Kafka client's own test double in place of a broker. */
class KafkaExampleTest extends ThreeNodeFixture {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final long END_OFFSET = 20_000;

    @Test
    void competingConsumersStoreEachRecordOnce(@TempDir Path classDirectory) throws Exception {
        String source = HOME.resolve("examples/KafkaIngest.java").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", classDirectory.toString(), source))
                .isZero();
        try (URLClassLoader loader = new URLClassLoader(
                        new URL[] {classDirectory.toUri().toURL()}, getClass().getClassLoader());
                Connection connection = cluster.connect()) {
            Method ingest = loader.loadClass("KafkaIngest")
                    .getMethod("ingestTopic", String.class, Consumer.class, String.class);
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
