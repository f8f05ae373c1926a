package dev.tidemark.workload.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketOption;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * A client socket that waits on the {@link ClientLoop} of the calling thread, if it has one. Its timeout also applies to writes,
 * and closes it: otherwise closing a TLS connection to a silent host would wait for the timeout again. Confined to one thread at a time.
 */
public final class LoopSocket extends SocketImpl {
    private static final int BUFFER_BYTES = 2048;
    private static final long NO_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    private final SocketChannel channel = SocketChannel.open();
    /** TLS reads the header and the body of a record separately. */
    private final InputStream input = new BufferedInputStream(new ChannelInput(), BUFFER_BYTES);

    private int timeoutMillis;

    /** The JDBC driver instantiates this by name. */
    public static final class Factory extends KeepAliveSocketFactory {
        @Override
        Socket createPlainSocket() throws IOException {
            return new Socket(new LoopSocket()) {};
        }
    }

    private LoopSocket() throws IOException {}

    @Override
    protected void create(boolean isStream) {}

    @Override
    protected void connect(String host, int port) throws IOException {
        connect(new InetSocketAddress(host, port), 0);
    }

    @Override
    protected void connect(InetAddress host, int port) throws IOException {
        connect(new InetSocketAddress(host, port), 0);
    }

    @Override
    protected void connect(SocketAddress remote, int connectTimeoutMillis) throws IOException {
        channel.socket().connect(remote, connectTimeoutMillis);
        channel.configureBlocking(false);
        address = channel.socket().getInetAddress();
        port = channel.socket().getPort();
        localport = channel.socket().getLocalPort();
    }

    @Override
    protected void bind(InetAddress host, int port) throws IOException {
        channel.bind(new InetSocketAddress(host, port));
    }

    @Override
    protected InputStream getInputStream() {
        return input;
    }

    @Override
    protected OutputStream getOutputStream() {
        return new ChannelOutput();
    }

    @Override
    protected int available() throws IOException {
        return input.available();
    }

    @Override
    protected void shutdownInput() throws IOException {
        channel.shutdownInput();
    }

    @Override
    protected void shutdownOutput() throws IOException {
        channel.shutdownOutput();
    }

    @Override
    protected void close() throws IOException {
        channel.close();
    }

    @Override
    protected <T> void setOption(SocketOption<T> name, T value) throws IOException {
        channel.setOption(name, value);
    }

    @Override
    public void setOption(int option, Object value) throws SocketException {
        switch (option) {
            case SO_TIMEOUT -> timeoutMillis = (Integer) value;
            case TCP_NODELAY -> channel.socket().setTcpNoDelay((Boolean) value);
            case SO_KEEPALIVE -> channel.socket().setKeepAlive((Boolean) value);
            case SO_SNDBUF -> channel.socket().setSendBufferSize((Integer) value);
            case SO_RCVBUF -> channel.socket().setReceiveBufferSize((Integer) value);
            default -> throw new SocketException("cannot set the socket option " + option);
        }
    }

    @Override
    public Object getOption(int option) throws SocketException {
        return switch (option) {
            case SO_TIMEOUT -> timeoutMillis;
            case TCP_NODELAY -> channel.socket().getTcpNoDelay();
            case SO_KEEPALIVE -> channel.socket().getKeepAlive();
            case SO_SNDBUF -> channel.socket().getSendBufferSize();
            case SO_RCVBUF -> channel.socket().getReceiveBufferSize();
            case SO_LINGER -> channel.socket().getSoLinger();
            case SO_BINDADDR -> channel.socket().getLocalAddress();
            default -> throw new SocketException("cannot get the socket option " + option);
        };
    }

    @Override
    protected void listen(int backlog) throws IOException {
        throw new SocketException("a client socket cannot listen");
    }

    @Override
    protected void accept(SocketImpl accepted) throws IOException {
        throw new SocketException("a client socket cannot accept connections");
    }

    @Override
    protected void sendUrgentData(int data) throws IOException {
        channel.socket().sendUrgentData(data);
    }

    private long computeDeadlineNanos() {
        return System.nanoTime()
                + (timeoutMillis == 0 ? NO_TIMEOUT_NANOS : TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    }

    private void checkDeadline(long deadlineNanos) throws IOException {
        if (System.nanoTime() >= deadlineNanos) {
            channel.close();
            throw new SocketTimeoutException("no progress within the socket timeout of " + timeoutMillis + " ms");
        }
    }

    private final class ChannelInput extends InputStream {
        @Override
        public int read() throws IOException {
            byte[] bytes = new byte[1];
            return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        }

        /** Waits first, because most reads directly follow their request. */
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            for (long deadlineNanos = computeDeadlineNanos(); true; checkDeadline(deadlineNanos)) {
                ClientLoop.awaitChannel(channel, SelectionKey.OP_READ, deadlineNanos);
                int byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length));
                if (byteCount != 0) {
                    return byteCount;
                }
            }
        }
    }

    private final class ChannelOutput extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
            long deadlineNanos = computeDeadlineNanos();
            for (channel.write(buffer); buffer.hasRemaining(); channel.write(buffer)) {
                checkDeadline(deadlineNanos);
                ClientLoop.awaitChannel(channel, SelectionKey.OP_WRITE, deadlineNanos);
            }
        }
    }
}
