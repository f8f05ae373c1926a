package dev.tidemark.transport;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for temporary clusters, below the ephemeral range so that outgoing connections cannot take them.
 *
 * <p>A port is unbound until its node starts, and again while the node is down. So that no other process allocates it
 * then, each process allocates from blocks that it reserves by binding their first port until it exits.
 */
public final class UnusedPorts {
    private static final int FIRST_PORT = 10_000;
    private static final int BLOCK_COUNT = 100;
    private static final int BLOCK_SIZE = 100;

    /** Keeps the sockets reachable, because the garbage collector would close them. */
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private static int nextPort;
    private static int blockEnd;

    private UnusedPorts() {}

    /** Returns the first of {@code count} consecutive ports that are unused now. */
    public static synchronized int allocateRange(int count) {
        Preconditions.checkArgument(count < BLOCK_SIZE, "count %s must be less than %s", count, BLOCK_SIZE);
        while (true) {
            if (nextPort + count > blockEnd) {
                nextPort = reserveBlock() + 1;
                blockEnd = nextPort - 1 + BLOCK_SIZE;
            }
            int first = nextPort;
            nextPort += count;
            if (IntStream.range(first, nextPort).allMatch(UnusedPorts::isUnused)) {
                return first;
            }
        }
    }

    public static boolean isUnused(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException | IllegalArgumentException unavailable) {
            return false;
        }
    }

    /** Returns the first port of a block that no process had reserved. */
    private static int reserveBlock() {
        int startIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        IOException lastFailure = null;
        for (int offset = 0; offset < BLOCK_COUNT; offset++) {
            int port = FIRST_PORT + (startIndex + offset) % BLOCK_COUNT * BLOCK_SIZE;
            try {
                RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
                return port;
            } catch (IOException unavailable) {
                lastFailure = unavailable;
            }
        }
        throw new IllegalStateException(
                "all " + BLOCK_COUNT + " blocks of loopback ports from " + FIRST_PORT + " are in use", lastFailure);
    }
}
