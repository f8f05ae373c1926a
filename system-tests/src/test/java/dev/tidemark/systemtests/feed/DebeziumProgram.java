package dev.tidemark.systemtests.feed;

import com.google.common.base.Throwables;
import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/** Runs Debezium's embedded engine with the properties file in its argument, and prints a line for each event: its operation, position, key and new row. */
public final class DebeziumProgram {
    static final String EVENT_PREFIX = "event ";

    private DebeziumProgram() {}

    public static void main(String[] arguments) throws IOException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(Path.of(arguments[0]))) {
            properties.load(input);
        }
        try (DebeziumEngine<ChangeEvent<SourceRecord, SourceRecord>> engine = DebeziumEngine.create(Connect.class)
                .using(properties)
                .notifying(DebeziumProgram::printBatch)
                .using((_, message, error) -> {
                    System.err.println(message + (error == null ? "" : Throwables.getStackTraceAsString(error)));
                    Runtime.getRuntime().halt(1);
                })
                .build()) {
            engine.run();
        }
    }

    /** The events are printed before their offsets are stored, as Kafka Connect does with its producer. */
    private static void printBatch(
            List<ChangeEvent<SourceRecord, SourceRecord>> events,
            DebeziumEngine.RecordCommitter<ChangeEvent<SourceRecord, SourceRecord>> committer)
            throws InterruptedException {
        for (ChangeEvent<SourceRecord, SourceRecord> event : events) {
            if (event.value().value() instanceof Struct value) {
                System.out.println(EVENT_PREFIX
                        + String.join(
                                "\t",
                                value.getString("op"),
                                value.getStruct("source").get("lsn").toString(),
                                formatValues((Struct) event.value().key()),
                                value.get("after") instanceof Struct row ? formatValues(row) : "-"));
            }
            committer.markProcessed(event);
        }
        committer.markBatchFinished();
    }

    private static String formatValues(Struct row) {
        return row.schema().fields().stream()
                .map(field -> String.valueOf(row.get(field)))
                .collect(Collectors.joining(","));
    }
}
