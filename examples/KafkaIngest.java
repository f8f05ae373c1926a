import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.postgresql.PGConnection;

/**
 * Copies the records of a Kafka topic into a table exactly once. Any number of these processes may run, and be killed at any time.
 * Usage: java -cp 'postgresql.jar:kafka-clients.jar:slf4j-api.jar' KafkaIngest.java JDBC_URL BOOTSTRAP_SERVERS TOPIC
 */
public class KafkaIngest implements ConsumerRebalanceListener {
    private final Consumer<String, String> consumer;

    /** For each partition, the stored offset from which the consumer continues. It is absent if it must be read again. */
    private final Map<TopicPartition, Long> offsets = new HashMap<>();

    private KafkaIngest(Consumer<String, String> consumer) {
        this.consumer = consumer;
    }

    public static void main(String[] arguments) throws Exception {
        try (Consumer<String, String> consumer =
                new KafkaConsumer<>(createSettings(arguments[1]), new StringDeserializer(), new StringDeserializer())) {
            ingestTopic(arguments[0], consumer, arguments[2]);
        }
    }

    /** Without {@code auto.offset.reset=none}, the consumer would skip the records that Kafka has deleted before they were stored. */
    public static Map<String, Object> createSettings(String bootstrapServers) {
        return Map.of(
                "bootstrap.servers", bootstrapServers,
                "group.id", "tidemark-example",
                "enable.auto.commit", false,
                "auto.offset.reset", "none",
                "isolation.level", "read_committed",
                "max.poll.records", 10_000);
    }

    /**
     * Runs until an error that a retry cannot resolve, or until {@link Consumer#wakeup}.
     *
     * @throws OffsetOutOfRangeException if Kafka has deleted the records after a stored offset, or lost those before it
     */
    public static void ingestTopic(String url, Consumer<String, String> consumer, String topic) throws Exception {
        KafkaIngest ingest = new KafkaIngest(consumer);
        consumer.subscribe(List.of(topic), ingest);
        while (true) {
            try (Connection connection = DriverManager.getConnection(url);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE IF NOT EXISTS example_events (kafka_offset bigint, payload text)");
                statement.execute("CREATE TABLE IF NOT EXISTS example_offsets"
                        + " (next_offset bigint NOT NULL, topic text, kafka_partition int, PRIMARY KEY (topic, kafka_partition))");
                statement.execute("SET tidemark.pipeline_mode = 'atomic'");
                connection.setAutoCommit(false);
                while (true) {
                    ingest.ingestRecords(connection);
                }
            } catch (SQLException e) {
                // Lost connections, conflicts, overload and shutdowns. The stored offsets tell whether a batch has committed.
                if (e.getSQLState() == null || !e.getSQLState().matches("(08|40|53|57|72).*")) {
                    throw e;
                }
                ingest.offsets.clear();
                Thread.sleep(100);
            }
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            offsets.remove(partition);
            // The current poll needs a position. Its records are ignored, and the stored offset is read before the next.
            consumer.seekToEnd(List.of(partition));
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    private void ingestRecords(Connection connection) throws SQLException, IOException {
        for (TopicPartition partition : consumer.assignment()) {
            if (!offsets.containsKey(partition)) {
                offsets.put(partition, readOffset(connection, partition));
                consumer.seek(partition, offsets.get(partition));
            }
        }
        ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(200));
        for (TopicPartition partition : consumer.assignment()) {
            // Without a start offset the partition was just assigned, and the next call seeks before it polls.
            Long startOffset = offsets.remove(partition);
            if (startOffset == null) {
                continue;
            }
            // The position also passes transaction markers, which Kafka may delete while no record follows.
            long endOffset = consumer.position(partition);
            if (endOffset == startOffset
                    || commitBatch(connection, partition, records.records(partition), startOffset, endOffset)) {
                offsets.put(partition, endOffset);
            }
        }
    }

    /** Returns false, and writes nothing, if another consumer or an earlier attempt has moved the stored offset. */
    private static boolean commitBatch(
            Connection connection,
            TopicPartition partition,
            List<ConsumerRecord<String, String>> batch,
            long startOffset,
            long endOffset)
            throws SQLException, IOException {
        try (PreparedStatement update = prepareStatement(
                connection,
                "UPDATE example_offsets SET next_offset = ? WHERE next_offset = ? AND topic = ? AND kafka_partition = ?",
                endOffset,
                startOffset,
                partition.topic(),
                partition.partition())) {
            if (update.executeUpdate() == 0) {
                connection.rollback();
                return false;
            }
        }
        StringBuilder csv = new StringBuilder();
        for (ConsumerRecord<String, String> record : batch) {
            String payload = record.value() == null ? "" : '"' + record.value().replace("\"", "\"\"") + '"';
            csv.append(record.offset()).append(',').append(payload).append('\n');
        }
        // The driver would encode a Reader in pieces, and so break the surrogate pairs between them.
        InputStream data = new ByteArrayInputStream(csv.toString().getBytes(StandardCharsets.UTF_8));
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY example_events FROM STDIN (FORMAT csv)", data);
        connection.commit();
        return true;
    }

    /** A partition without a stored offset starts with the oldest record that Kafka has. */
    private long readOffset(Connection connection, TopicPartition partition) throws SQLException {
        long firstOffset = consumer.beginningOffsets(List.of(partition)).get(partition);
        try (PreparedStatement upsert = prepareStatement(
                        connection,
                        "INSERT INTO example_offsets AS stored VALUES (?, ?, ?) ON CONFLICT (topic, kafka_partition)"
                                + " DO UPDATE SET next_offset = stored.next_offset RETURNING next_offset",
                        firstOffset,
                        partition.topic(),
                        partition.partition());
                ResultSet result = upsert.executeQuery()) {
            result.next();
            long offset = result.getLong(1);
            connection.commit();
            return offset;
        }
    }

    private static PreparedStatement prepareStatement(Connection connection, String text, Object... parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(text);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }
}
