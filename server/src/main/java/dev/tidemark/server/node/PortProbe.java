package dev.tidemark.server.node;

import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketException;

/** Tells a process that has ended from one that may be paused or cut off. */
final class PortProbe {
    private PortProbe() {}

    /** Returns whether the host refuses a connection to {@code address} within {@code timeoutMillis}. */
    static boolean isRefused(NodeAddress address, int timeoutMillis) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), timeoutMillis);
            return false;
        } catch (ConnectException _) {
            return true;
        } catch (IOException _) {
            // A timeout, a missing route or an unresolved name says nothing about the process.
            return false;
        }
    }

    /** Returns whether {@code tunnel} refuses a connection, or closes it within {@code timeoutMillis}, as it does if its target refuses. */
    static boolean isRefusedOrClosed(NodeAddress tunnel, int timeoutMillis) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(tunnel.host(), tunnel.port()), timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            return socket.getInputStream().read() < 0;
        } catch (IOException failure) {
            return failure instanceof SocketException && !(failure instanceof NoRouteToHostException);
        }
    }
}
