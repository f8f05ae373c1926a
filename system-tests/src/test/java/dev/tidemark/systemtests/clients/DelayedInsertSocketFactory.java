package dev.tidemark.systemtests.clients;

import static org.awaitility.Awaitility.await;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import javax.net.SocketFactory;

/** A {@code socketFactory} for pgJDBC that delays a Query with an INSERT until the response to the previous Query has arrived. */
public final class DelayedInsertSocketFactory extends SocketFactory {
    private static final int MESSAGE_HEADER_BYTES = 5;

    private static final class DelayedInsertSocket extends Socket {
        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    String text = new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
                    int queryIndex = text.indexOf("INSERT") - MESSAGE_HEADER_BYTES;
                    if (queryIndex < 0) {
                        out.write(bytes, offset, length);
                        return;
                    }
                    out.write(bytes, offset, queryIndex);
                    await().until(() -> getInputStream().available() > 0);
                    out.write(bytes, offset + queryIndex, length - queryIndex);
                }
            };
        }
    }

    @Override
    public Socket createSocket() {
        return new DelayedInsertSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException("pgJDBC creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException("pgJDBC creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException("pgJDBC creates only unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException("pgJDBC creates only unconnected sockets");
    }
}
