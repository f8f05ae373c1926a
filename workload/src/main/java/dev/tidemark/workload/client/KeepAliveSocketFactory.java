package dev.tidemark.workload.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Creates the JDBC driver's sockets with prompt TCP keepalive probes. A gateway that loses power sends no reset, so without
 * them a session that waits for a response notices only at its socket timeout, however soon the cluster recovers.
 */
public class KeepAliveSocketFactory extends SocketFactory {
    private static final int IDLE_SECONDS = 2;
    private static final int PROBE_INTERVAL_SECONDS = 1;
    private static final int PROBE_COUNT = 3;

    Socket createPlainSocket() throws IOException {
        return new Socket();
    }

    @Override
    public Socket createSocket() throws IOException {
        return createPlainSocket()
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, IDLE_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_INTERVAL_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createSocket(InetAddress.getByName(host), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        Socket socket = createSocket();
        socket.connect(new InetSocketAddress(host, port));
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return createSocket(InetAddress.getByName(host), port, localHost, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        Socket socket = createSocket();
        socket.bind(new InetSocketAddress(localHost, localPort));
        socket.connect(new InetSocketAddress(host, port));
        return socket;
    }
}
