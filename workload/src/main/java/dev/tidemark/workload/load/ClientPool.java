package dev.tidemark.workload.load;

import com.google.common.collect.Lists;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.KeepAliveSocketFactory;
import dev.tidemark.workload.client.RetryingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** Opens connected clients in parallel and closes them together. Confined to one thread. */
public final class ClientPool implements AutoCloseable {
    private static final int MAX_CONCURRENT_CONNECTS = 32;

    private final Database database;
    private final Duration socketTimeout;
    private final Class<? extends SocketFactory> socketFactory;
    private final List<RetryingClient> clients = new ArrayList<>();

    public ClientPool(Database database, Duration socketTimeout) {
        this(database, socketTimeout, KeepAliveSocketFactory.class);
    }

    public ClientPool(Database database, Duration socketTimeout, Class<? extends SocketFactory> socketFactory) {
        this.socketFactory = socketFactory;
        this.database = database;
        this.socketTimeout = socketTimeout;
    }

    /** Returns {@code count} new clients, each already connected. */
    public List<RetryingClient> openClients(int count, boolean atomicMode) throws SQLException {
        List<RetryingClient> opened = Stream.generate(
                        () -> database.openClient(socketTimeout, atomicMode, socketFactory))
                .limit(count)
                .toList();
        clients.addAll(opened);
        TaskGroup tasks = new TaskGroup();
        for (List<RetryingClient> group : Lists.partition(opened, count / MAX_CONCURRENT_CONNECTS + 1)) {
            tasks.startTask(() -> {
                for (RetryingClient client : group) {
                    client.connectToAnyHost();
                }
            });
        }
        tasks.awaitTasks();
        return opened;
    }

    @Override
    public void close() {
        clients.forEach(RetryingClient::close);
    }
}
