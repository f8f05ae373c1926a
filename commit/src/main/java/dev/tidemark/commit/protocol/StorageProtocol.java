package dev.tidemark.commit.protocol;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.List;

/** Asks a worker for the sizes of the keyspaces of its replicas, and for how often they have been read. */
public final class StorageProtocol {
    public static final Endpoint<Empty, Report> GET_REPORT =
            Endpoint.of("worker.storage-report", Lane.BULK, Empty.class, Report.class);

    private StorageProtocol() {}

    /** The replicas that serve reads. */
    public record Report(List<Replica> replicas) {}

    public record Replica(int partition, List<Keyspace> keyspaces) {}

    /**
     * The rows of a table, an index or a stored copy of a view, in one replica. The counts start when that replica opens.
     *
     * @param id that of the object in the catalog
     * @param historyBytes the retained changes of a table
     */
    public record Keyspace(int id, long byteCount, long historyBytes, Reads fullScans, Reads keyReads) {}

    /** A read of all partitions is part of {@code readCount} only in partition 0. */
    public record Reads(long readCount, long rowCount) {
        public static final Reads NONE = new Reads(0, 0);

        public Reads add(Reads other) {
            return new Reads(readCount + other.readCount, rowCount + other.rowCount);
        }
    }
}
