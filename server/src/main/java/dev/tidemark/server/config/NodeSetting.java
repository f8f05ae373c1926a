package dev.tidemark.server.config;

import dev.tidemark.server.support.OperatorException;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every setting of a node. Each is a key of the configuration file and a flag of {@code tidemark node}. */
public enum NodeSetting {
    ID(null, "a positive number that no other node of the cluster has or had"),
    CLUSTER_NAME(null, "a name that all nodes of this cluster and no others use"),
    DATA_DIR(null, "the directory for this node's data"),
    ROLES("gateway,log,worker", "a list of gateway, log and worker"),
    HOST("127.0.0.1", "the host name or address at which other nodes reach this one"),
    ZONE("", "the name of the rack or availability zone whose nodes can fail together, if it is not the host"),
    BIND_HOST("", "the address to listen on, if it differs from host"),
    SQL_PORT("7432", "the port for PostgreSQL clients"),
    RPC_PORT("7433", "the port for other nodes"),
    HTTP_PORT("7434", "the port of /health and /metrics"),
    HTTP_HOST("127.0.0.1", "the address on which /health and /metrics are served, without authentication"),
    LOG_REPLICAS(null, "the HOST:RPC_PORT list of the log replicas that founded the cluster, the same on every node"),
    SEEDS("", "a HOST:RPC_PORT list of log replicas that were added later"),
    PEER_ROUTES("", "a HOST:PORT=HOST:PORT list of peers and the tunnel or proxy to connect to for each"),
    SECURITY_DIR("", "this host's directory from 'tidemark security init'"),
    INITIAL_WORKERS("3", "the number of workers that a new cluster waits for"),
    PARTITIONS("0", "the number of partitions of a new cluster, or 0 to derive it from initial-workers"),
    REPLICATION_FACTOR("3", "the number of replicas of each partition"),
    WORKER_DOWN_SECONDS(
            "60", "how long a worker may be down or make no progress before its partitions are copied to others"),
    HISTORY_RETENTION_SECONDS("60", "how long past timestamps stay readable"),
    OUTCOME_RETENTION_SECONDS(
            "600", "for how much serving time timed request ids, session outcomes and result rows are kept"),
    ARCHIVE(
            "",
            "a directory that the log replicas share, or http[s]://HOST[:PORT]/BUCKET[/PREFIX] on an S3-compatible server"),
    ARCHIVE_CREDENTIALS("", "a file with the access-key-id, secret-access-key and region for the archive's bucket"),
    ARCHIVE_BASE_HOURS("24", "the number of hours between the archive's base backups"),
    ARCHIVE_RETENTION_DAYS("7", "for how many days past times stay restorable from the archive"),
    MAX_DISK_MB("0", "the most disk space that data-dir may take, or 0 for all of its file system"),
    MAX_SESSIONS("20000", "the most client sessions on this gateway"),
    PID_FILE("", "a file that holds the process id and is locked while the node runs");

    private final @Nullable String defaultValue;
    private final String description;

    NodeSetting(@Nullable String defaultValue, String description) {
        this.defaultValue = defaultValue;
        this.description = description;
    }

    public static NodeSetting parseKey(String key) {
        return Stream.of(values())
                .filter(setting -> setting.getKey().equals(key))
                .findFirst()
                .orElseThrow(() -> new OperatorException(
                        "unknown setting '%s'; use one of: %s",
                        key, Stream.of(values()).map(NodeSetting::getKey).collect(Collectors.joining(", "))));
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns null if the setting is required, and an empty string if it is optional and has no default. */
    public @Nullable String getDefaultValue() {
        return defaultValue;
    }

    public String getDescription() {
        return description;
    }
}
