package dev.tidemark.worker.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.read.FrontierWaiters;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory that a worker needs for catalogs does not grow with the number of its replicas. */
class LargeCatalogReplayTest {
    private static final TableDefinition TABLE = TableDefinition.create(
            SystemTables.FIRST_USER_ID,
            "t",
            TableKind.BASE,
            List.of(ColumnDefinition.of("id", SqlType.INT8)),
            List.of(0),
            "primary key with a name that makes the definition long enough");

    @Test
    void replicasReplayALargeCatalogOneAtATimeAndShareItsTables(@TempDir Path directory) throws Exception {
        TestLog log = new TestLog(2);
        long timestamp = log.appendEntry(new ControlRecord.CatalogChanged(
                new Catalog(1, TABLE.id() + 1, Map.of(TABLE.id(), TABLE), Map.of(), Map.of(), Map.of())
                        .withComments(Map.of(CommentTarget.ofOwner(TABLE.id()), "x".repeat(17 << 20)))));
        EntryApplier applier = new EntryApplier(_ -> {}, Runnable::run);
        try (BackgroundPools pools =
                        new BackgroundPools(1, 16 << 20, new MemoryPool(16 << 20), new TestVolume(directory));
                PartitionReplica first = PartitionReplica.open(0, directory.resolve("0"), pools);
                PartitionReplica second = PartitionReplica.open(1, directory.resolve("1"), pools);
                SharedFollower follower = new SharedFollower(log, applier, new FrontierWaiters())) {
            LogReplay replay = new LogReplay(log, applier, follower);
            assertThat(follower.getReplayAdmission().tryStartReplay(1)).isTrue();
            AtomicInteger pollCount = new AtomicInteger();
            replay.catchUp(first, () -> pollCount.incrementAndGet() > 5);
            assertThat(first.getAppliedTimestamp()).isZero();

            follower.getReplayAdmission().endReplay();
            for (PartitionReplica replica : List.of(first, second)) {
                replay.catchUp(replica, () -> replica.getAppliedTimestamp() == timestamp);
                replica.writeCheckpoint();
            }

            Catalog catalog = first.getDurableManifest().catalog();
            assertThat(catalog.comments()).isEmpty();
            assertThat(catalog.getTable(TABLE.id()))
                    .isSameAs(second.getDurableManifest().catalog().getTable(TABLE.id()))
                    .isSameAs(Manifest.getFile(directory.resolve("1"))
                            .read()
                            .catalog()
                            .getTable(TABLE.id()));
        }
    }
}
