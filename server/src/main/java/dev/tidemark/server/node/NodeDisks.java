package dev.tidemark.server.node;

import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.support.FilePermissions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The volumes of a node's log and worker, with one {@link ReserveFile} on each. Either directory may be a link to another file system. */
final class NodeDisks {
    private final List<ReserveFile> reserves = new ArrayList<>();
    private final NamedVolume log;
    private final NamedVolume worker;

    private record NamedVolume(String id, Volume volume) {
        DiskReport.VolumeStatus measureStatus() {
            return new DiskReport.VolumeStatus(id, volume.getTotalBytes(), volume.getFreeBytes());
        }
    }

    /** Frees the reserve of a full volume, so it must precede all writes of the node. */
    NodeDisks(NodeConfig config) throws IOException {
        Path root = config.dataDirectory();
        FilePermissions.createPrivateDirectory(root);
        NamedVolume shared = config.maxDiskBytes() == 0
                ? openFileSystem(config, root)
                : new NamedVolume("node " + config.id(), new QuotaVolume(root, config.maxDiskBytes()));
        reserves.add(new ReserveFile(root, shared.volume()));
        log = findVolume(config, root.resolve(DataDirectory.LOG_DIRECTORY_NAME), shared);
        worker = findVolume(config, root.resolve(DataDirectory.WORKER_DIRECTORY_NAME), shared);
        for (ReserveFile reserve : reserves) {
            reserve.releaseIfFull();
        }
    }

    Volume getLogVolume() {
        return log.volume();
    }

    Volume getWorkerVolume() {
        return worker.volume();
    }

    DiskReport.VolumeStatus measureLogVolume() {
        return log.measureStatus();
    }

    DiskReport.VolumeStatus measureWorkerVolume() {
        return worker.measureStatus();
    }

    /** Measures the use of a quota, and adjusts the reserves to the free space. */
    void refreshVolumes() throws IOException {
        for (ReserveFile reserve : reserves) {
            if (reserve.volume() instanceof QuotaVolume quota) {
                quota.measureFiles();
            }
            reserve.adjustSize();
        }
    }

    private NamedVolume findVolume(NodeConfig config, Path directory, NamedVolume shared) throws IOException {
        if (Files.notExists(directory) || readDevice(directory).equals(readDevice(config.dataDirectory()))) {
            return shared;
        }
        NamedVolume separate = openFileSystem(config, directory);
        reserves.add(new ReserveFile(directory, separate.volume()));
        return separate;
    }

    private static NamedVolume openFileSystem(NodeConfig config, Path directory) throws IOException {
        return new NamedVolume(config.address().host() + " " + readDevice(directory), Volume.ofFileSystem(directory));
    }

    private static Object readDevice(Path directory) throws IOException {
        return Objects.requireNonNull(Files.getAttribute(directory, "unix:dev"));
    }
}
