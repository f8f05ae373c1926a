package dev.tidemark.workload.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Loopback TCP proxies, one for each ordered pair of nodes, that can block traffic in either direction. Blocked bytes
 * are held and delivered after the repair, as TCP retransmission would deliver them. Thread-safe.
 */
public final class ProxyNetwork implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1024;

    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();

    /** The direction from one node id to another. */
    public record Link(String sourceId, String targetId) {
        Link reverseDirection() {
            return new Link(targetId, sourceId);
        }
    }

    /** Forwards connections from {@code listenPort} (0 for any) to {@code targetPort}, and returns the former. */
    public int startProxy(Link link, int listenPort, int targetPort) throws IOException {
        ServerSocket listener = new ServerSocket(listenPort, 0, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket source = listener.accept();
                    Thread.ofPlatform().daemon().start(() -> forwardConnection(link, source, targetPort));
                }
            } catch (IOException _) {
                // The listener was closed.
            }
        });
        return listener.getLocalPort();
    }

    public void blockLinks(Collection<Link> links) {
        blockedLinks.addAll(links);
    }

    public synchronized void unblockLinks() {
        blockedLinks.clear();
        notifyAll();
    }

    private void forwardConnection(Link link, Socket source, int targetPort) {
        try (source) {
            awaitUnblocked(link);
            Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            Thread responses =
                    Thread.ofPlatform().daemon().start(() -> forwardBytes(link.reverseDirection(), target, source));
            forwardBytes(link, source, target);
            Uninterruptibles.joinUninterruptibly(responses);
        } catch (IOException _) {
            // The target is down, and the source sees its connection closed.
        }
    }

    /** Closes the destination at the end of the stream, which also ends the opposite direction. */
    private void forwardBytes(Link link, Socket origin, Socket destination) {
        try (destination) {
            destination.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            int length = 0;
            while (length >= 0) {
                destination.getOutputStream().write(buffer, 0, length);
                length = origin.getInputStream().read(buffer);
                awaitUnblocked(link);
            }
        } catch (IOException _) {
            // One of the nodes closed the connection.
        }
    }

    private void awaitUnblocked(Link link) throws IOException {
        if (!blockedLinks.contains(link)) {
            return;
        }
        synchronized (this) {
            try {
                while (blockedLinks.contains(link)) {
                    wait();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted while " + link + " was blocked", e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        unblockLinks();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }
}
