package dev.tidemark.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Finds loopback ports for temporary clusters, below the ephemeral range so that outgoing connections cannot take them. */
public final class UnusedPorts {
    private static final int FIRST_PORT = 10_000;
    private static final int PORT_COUNT = 10_000;
    private static final AtomicInteger NEXT_OFFSET = new AtomicInteger(new Random().nextInt(PORT_COUNT));

    private UnusedPorts() {}

    /** Returns the first of {@code count} consecutive ports that are unused now. */
    public static int allocateRange(int count) {
        while (true) {
            int first = FIRST_PORT + NEXT_OFFSET.getAndAdd(count) % PORT_COUNT;
            if (IntStream.range(first, first + count).allMatch(UnusedPorts::isUnused)) {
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
}
