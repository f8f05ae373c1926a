package dev.tidemark.gateway.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Answers the reads of {@link FreightMix}. It computes the initial rows, and stores only the later versions of shipments. */
final class FreightStore {
    private final int partitionCount;
    private final Map<Bytes, TreeMap<Long, Row>> shipmentVersions = new HashMap<>();
    private final ListMultimap<Integer, Update> expiredEvents = ArrayListMultimap.create();

    FreightStore(int partitionCount) {
        this.partitionCount = partitionCount;
        for (long index = 0; index < FreightMix.EXPIRED_EVENT_COUNT; index++) {
            long id = 100_000_000 + index;
            Row event = Row.of(id, 1_000 * index, index % 500, "scanned", FreightMix.EPOCH_MICROS - 1 - index);
            expiredEvents.put(Topology.getPartition(KeyCodec.encode(id), partitionCount), new Update(event, 1));
        }
    }

    void apply(LogEntry entry, Catalog catalog) {
        for (LogEntry.Section section : entry.sections()) {
            for (PartitionRecord record : LogFormat.decodeSection(section.data())) {
                if (record instanceof PartitionRecord.Changes changes
                        && catalog.getTable(changes.tableId()).name().equals("shipments")) {
                    changes.changes()
                            .forEach(change -> shipmentVersions
                                    .computeIfAbsent(change.key(), _ -> new TreeMap<>())
                                    .put(changes.timestamp(), change.newRow()));
                }
            }
        }
    }

    RangeCount countExpiredEvents(int partition) {
        List<Update> events = expiredEvents.get(partition);
        return new RangeCount(
                partition,
                events.size(),
                new KeyBounds(
                        KeyCodec.encode(events.getFirst().row().get(0)),
                        KeyCodec.encode(events.getLast().row().get(0))));
    }

    WorkerProtocol.Rows read(WorkerProtocol.ReadRequest request, Catalog catalog) {
        TableDefinition table = catalog.getTable(request.spec().tableId());
        Set<Integer> partitions = new HashSet<>();
        request.partitions().forEach(cursor -> partitions.add(cursor.partition()));
        List<Update> updates = new ArrayList<>();
        ObjLongConsumer<Row> consumer = (row, diff) -> {
            if (partitions.contains(Topology.getPartition(table.encodePrimaryKey(row), partitionCount))) {
                updates.add(new Update(row, diff));
            }
        };
        if (!(request.spec().condition() instanceof KeyCondition.Equal)) {
            // No concurrent write touches an expired event.
            if (request.afterTimestamp() == null) {
                partitions.forEach(partition -> updates.addAll(expiredEvents.get(partition)));
            }
            return new WorkerProtocol.Rows(updates, List.of(), List.of(), updates.size());
        }
        listRows(table, request.spec(), request.timestamp()).forEach(row -> consumer.accept(row, 1));
        if (request.afterTimestamp() != null) {
            listRows(table, request.spec(), request.afterTimestamp()).forEach(row -> consumer.accept(row, -1));
        }
        return new WorkerProtocol.Rows(Cursors.consolidate(updates), List.of(), List.of(), updates.size());
    }

    private Stream<Row> listRows(TableDefinition table, ReadSpec spec, long timestamp) {
        KeyCondition.Equal equal = (KeyCondition.Equal) spec.condition();
        if (table.name().equals("dispatch_orders")) {
            return equal.keys().contains(KeyCodec.encode(0L)) ? Stream.of(Row.of(0L, 0L, 0L)) : Stream.of();
        }
        if (!table.name().equals("shipments")) {
            return Stream.of();
        }
        long step = equal.columns().equals(table.primaryKey()) ? FreightMix.SHIPMENT_COUNT : FreightMix.TRUCK_COUNT;
        return equal.keys().stream()
                .flatMapToLong(key ->
                        LongStream.iterate(decodeKey(key), id -> id < FreightMix.SHIPMENT_COUNT, id -> id + step))
                .mapToObj(id -> getShipment(id, timestamp))
                .filter(RowSelector.compile(spec)::matchesFilter);
    }

    private Row getShipment(long id, long timestamp) {
        TreeMap<Long, Row> versions = shipmentVersions.get(KeyCodec.encode(id));
        Map.Entry<Long, Row> version = versions == null ? null : versions.floorEntry(timestamp);
        String status = id / FreightMix.TRUCK_COUNT % 5 == 4 ? "delivered" : "in_transit";
        return version != null
                ? version.getValue()
                : Row.of(
                        id,
                        id % FreightMix.TRUCK_COUNT,
                        id % 500,
                        id % 40,
                        status,
                        "city-" + id % 5000,
                        FreightMix.EPOCH_MICROS,
                        0L);
    }

    /** The key of an integer that is not negative is a tag and its significant bytes. */
    private static long decodeKey(Bytes key) {
        return new BigInteger(1, key.getArray(), 1, key.getLength() - 1).longValueExact();
    }
}
