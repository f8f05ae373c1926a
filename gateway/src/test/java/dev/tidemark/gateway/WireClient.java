package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A client that sends raw protocol messages. Messages collect until {@link #send}, so they arrive together. Responses are
 * summarized as a transcript such as {@code "1 2 C(UPDATE 1) Z(I)"}: one letter per message type, with the tag, SQLSTATE,
 * row or status in parentheses. ParameterStatus messages are only recorded.
 */
public final class WireClient implements AutoCloseable {
    public static final int PROTOCOL_VERSION = 3 << 16;
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    private final Socket socket;
    private final DataInputStream input;
    private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
    private final Map<String, String> parameters = new HashMap<>();
    private final List<Map<Character, String>> diagnostics = new ArrayList<>();
    private int processId;
    private int secretKey;

    private WireClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Connects without sending anything. */
    public static WireClient openSocket(int port) {
        try {
            return new WireClient(port);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a session of the user {@code tidemark}. {@code parameters} alternate between names and values. */
    public static WireClient connect(int port, String... parameters) {
        return connectUndeclared(
                port, ObjectArrays.concat(new String[] {"tidemark.pooled", "off"}, parameters, String.class));
    }

    /** As {@link #connect}, but without declaring the connection direct. */
    public static WireClient connectUndeclared(int port, String... parameters) {
        WireClient client = openSocket(port).addStartup(parameters);
        assertThat(client.readUntilReady()).isEqualTo("R K Z(I)");
        return client;
    }

    public WireClient addStartup(String... parameters) {
        List<Object> fields = new ArrayList<>(List.of(PROTOCOL_VERSION, "user", "tidemark"));
        fields.addAll(List.of(parameters));
        fields.add("");
        return addPacket(fields.toArray());
    }

    /** Adds a length and {@code fields}: zero-terminated strings, bytes, shorts, ints and byte arrays. */
    public WireClient addPacket(Object... fields) {
        ByteArrayDataOutput body = ByteStreams.newDataOutput();
        for (Object field : fields) {
            switch (field) {
                case String text -> body.write((text + "\0").getBytes(StandardCharsets.UTF_8));
                case Character code -> body.writeByte(code);
                case Short value -> body.writeShort(value);
                case Integer value -> body.writeInt(value);
                default -> body.write((byte[]) field);
            }
        }
        byte[] bytes = body.toByteArray();
        return addBytes(Ints.toByteArray(bytes.length + Integer.BYTES)).addBytes(bytes);
    }

    public WireClient addBytes(byte[] bytes) {
        pending.writeBytes(bytes);
        return this;
    }

    public WireClient addMessage(char type, Object... fields) {
        pending.write(type);
        return addPacket(fields);
    }

    public WireClient addParse(String name, String sql) {
        return addMessage('P', name, sql, (short) 0);
    }

    /** Binds {@code values} in text format. */
    public WireClient addBind(String portal, String statement, Object... values) {
        List<Object> fields = new ArrayList<>(List.of(portal, statement, (short) 0, (short) values.length));
        for (Object value : values) {
            byte[] text = value.toString().getBytes(StandardCharsets.UTF_8);
            fields.addAll(List.of(text.length, text));
        }
        fields.add((short) 0);
        return addMessage('B', fields.toArray());
    }

    public WireClient addExecute(String portal, int maxRowCount) {
        return addMessage('E', portal, maxRowCount);
    }

    /** Adds Parse, Bind and Execute of each statement, with the unnamed statement and portal. */
    public WireClient addStatements(String... statements) {
        for (String sql : statements) {
            addParse("", sql).addBind("", "").addExecute("", 0);
        }
        return this;
    }

    public WireClient addCopyData(String data) {
        return addMessage('d', (Object) data.getBytes(StandardCharsets.UTF_8));
    }

    /** Removes and returns the bytes that were added and not sent. */
    public byte[] takePendingBytes() {
        byte[] bytes = pending.toByteArray();
        pending.reset();
        return bytes;
    }

    public WireClient send() {
        try {
            socket.getOutputStream().write(takePendingBytes());
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Sends Sync and returns the transcript up to ReadyForQuery. */
    public String sync() {
        return addMessage('S').readUntilReady();
    }

    /** Runs {@code statements} as one pipeline. The transcript omits ParseComplete and BindComplete. */
    public String runPipeline(String... statements) {
        return addStatements(statements).sync().replaceAll("(?<=^| )(1 2 |1 (?=E\\())", "");
    }

    public String runQuery(String sql) {
        return addMessage('Q', sql).readUntilReady();
    }

    /** Returns the only row of {@code sql}, with its columns joined by commas. */
    public String queryRow(String sql) {
        String transcript = runQuery(sql);
        assertThat(transcript).as("%s: %s", sql, diagnostics).matches("T D\\(.*\\) C\\((SELECT 1|SHOW)\\) Z\\(.\\)");
        return transcript.substring("T D(".length(), transcript.lastIndexOf(") C("));
    }

    public String readUntilReady() {
        return readUntil('Z');
    }

    /** Sends what is pending and reads through a message of {@code lastType}, or to {@code EOF}. */
    public String readUntil(char lastType) {
        send();
        diagnostics.clear();
        StringJoiner transcript = new StringJoiner(" ");
        try {
            char type;
            do {
                type = (char) input.readUnsignedByte();
                byte[] body = new byte[input.readInt() - Integer.BYTES];
                input.readFully(body);
                String summary = summarizeMessage(type, ByteBuffer.wrap(body));
                if (type != 'S') {
                    transcript.add(summary);
                }
            } while (type != lastType);
        } catch (SocketTimeoutException e) {
            throw new AssertionError("no message of type " + lastType + " after: " + transcript, e);
        } catch (IOException _) {
            transcript.add("EOF");
        }
        return transcript.toString();
    }

    public char readByte() throws IOException {
        send();
        return (char) input.readUnsignedByte();
    }

    private String summarizeMessage(char type, ByteBuffer body) {
        switch (type) {
            case 'S' -> parameters.put(readString(body), readString(body));
            case 'K' -> {
                processId = body.getInt();
                secretKey = body.getInt();
            }
            default -> {}
        }
        return switch (type) {
            case 'C' -> "C(" + readString(body) + ")";
            case 'Z' -> "Z(" + (char) body.get() + ")";
            case 'E', 'N' -> type + "(" + readDiagnostic(body).get('C') + ")";
            case 'D' ->
                IntStream.range(0, body.getShort())
                        .mapToObj(_ -> readValue(body, body.getInt()))
                        .collect(Collectors.joining(",", "D(", ")"));
            case 'd' -> "d(" + readValue(body, body.remaining()).strip() + ")";
            default -> String.valueOf(type);
        };
    }

    private Map<Character, String> readDiagnostic(ByteBuffer body) {
        Map<Character, String> fields = new HashMap<>();
        for (byte code = body.get(); code != 0; code = body.get()) {
            fields.put((char) code, readString(body));
        }
        diagnostics.add(fields);
        return fields;
    }

    private static String readString(ByteBuffer body) {
        int end = body.position();
        while (body.get(end) != 0) {
            end++;
        }
        String text = readValue(body, end - body.position());
        body.get();
        return text;
    }

    private static String readValue(ByteBuffer body, int length) {
        if (length < 0) {
            return "null";
        }
        byte[] bytes = new byte[length];
        body.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Returns the field {@code code} of each error and notice in the last transcript. */
    public List<String> getDiagnosticFields(char code) {
        return diagnostics.stream().map(fields -> fields.getOrDefault(code, "")).toList();
    }

    public String getLastMessage() {
        return getDiagnosticFields('M').getLast();
    }

    /** Returns the latest value of a ParameterStatus, or the empty string. */
    public String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    public long getCommitTimestamp() {
        return Long.parseLong(getParameter("tidemark.commit_timestamp"));
    }

    /** Sends a CancelRequest to {@code port}, with the secret key plus {@code keyOffset}, and waits until it is served. */
    public void sendCancelRequest(int port, int keyOffset) {
        try (WireClient canceller = openSocket(port)) {
            assertThat(canceller
                            .addPacket(80877102, processId, secretKey + keyOffset)
                            .readUntilReady())
                    .isEqualTo("EOF");
        }
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
