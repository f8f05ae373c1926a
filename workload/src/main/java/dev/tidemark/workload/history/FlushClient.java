package dev.tidemark.workload.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A minimal client of the extended protocol, because pgJDBC never sends Flush. It supports neither TLS nor passwords,
 * and sends parameters as literals. Confined to one thread.
 */
final class FlushClient implements AutoCloseable {
    private static final int PROTOCOL_VERSION = 3 << 16;

    /** The type ids of bigint, smallint, integer and numeric. */
    private static final Set<Integer> INTEGRAL_TYPE_IDS = Set.of(20, 21, 23, 1700);

    private final Socket socket = new Socket();
    private final Map<String, String> parameterStatuses = new HashMap<>();
    private final List<String> notices = new ArrayList<>();
    private DataInputStream input = new DataInputStream(DataInputStream.nullInputStream());
    private DataOutputStream output = new DataOutputStream(DataOutputStream.nullOutputStream());

    void connectToGateway(InetSocketAddress address, String user, Duration timeout) throws IOException, SQLException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
        socket.connect(address, socket.getSoTimeout());
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        byte[] parameters =
                ("user\0" + user + "\0database\0tidemark\0tidemark.pooled\0off\0\0").getBytes(StandardCharsets.UTF_8);
        output.writeInt(2 * Integer.BYTES + parameters.length);
        output.writeInt(PROTOCOL_VERSION);
        output.write(parameters);
        readResult('Z');
    }

    /** Sends Parse, Bind, Describe and Execute for the unnamed statement, then Flush, and waits for the result. */
    ClientResult executeWithFlush(Sql statement) throws IOException, SQLException {
        writeMessage('P', "\0" + statement.inlineParameters().text() + "\0".repeat(3));
        writeMessage('B', "\0".repeat(8));
        writeMessage('D', "P\0");
        writeMessage('E', "\0".repeat(5));
        writeMessage('H', "");
        return readResult('C');
    }

    /** Sends Sync, and waits for ReadyForQuery. */
    void sendSync() throws IOException, SQLException {
        writeMessage('S', "");
        readResult('Z');
    }

    List<String> getNotices() {
        return notices;
    }

    @Nullable
    String getParameterStatus(String name) {
        return parameterStatuses.get(name);
    }

    private void writeMessage(char type, String body) throws IOException {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        output.writeByte(type);
        output.writeInt(Integer.BYTES + bytes.length);
        output.write(bytes);
    }

    /** Reads messages up to one of {@code lastType} or an ErrorResponse. */
    private ClientResult readResult(char lastType) throws IOException, SQLException {
        output.flush();
        List<Integer> typeIds = List.of();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long rowCount = 0;
        for (char type = 0; type != lastType; ) {
            type = (char) input.readUnsignedByte();
            ByteBuffer body = ByteBuffer.allocate(input.readInt() - Integer.BYTES);
            input.readFully(body.array());
            switch (type) {
                case 'T' -> typeIds = readTypeIds(body);
                case 'D' -> rows.add(readRow(body, typeIds));
                case 'C' -> {
                    Long count =
                            Longs.tryParse(Iterables.getLast(Splitter.on(' ').split(readString(body))));
                    rowCount = count == null ? 0 : count;
                }
                case 'S' -> parameterStatuses.put(readString(body), readString(body));
                case 'N' -> notices.add(readField(body, 'M'));
                case 'E' -> throw new SQLException(readField(body, 'M'), readField(body, 'C'));
                default -> {}
            }
        }
        return new ClientResult(rowCount, rows);
    }

    private static List<Integer> readTypeIds(ByteBuffer body) {
        List<Integer> typeIds = new ArrayList<>();
        for (int remaining = body.getShort(); remaining > 0; remaining--) {
            readString(body);
            // After the name: table id (4 bytes), column number (2), type id (4), size (2), modifier (4), format (2).
            typeIds.add(body.getInt(body.position() + 6));
            body.position(body.position() + 18);
        }
        return typeIds;
    }

    private static List<@Nullable Object> readRow(ByteBuffer body, List<Integer> typeIds) {
        List<@Nullable Object> row = new ArrayList<>();
        for (int column = 0, columnCount = body.getShort(); column < columnCount; column++) {
            int length = body.getInt();
            if (length < 0) {
                row.add(null);
            } else {
                String text = new String(body.array(), body.position(), length, StandardCharsets.UTF_8);
                body.position(body.position() + length);
                row.add(INTEGRAL_TYPE_IDS.contains(typeIds.get(column)) ? Long.valueOf(text) : text);
            }
        }
        return row;
    }

    /** Returns the field of an error or notice that has the given {@code code}. */
    private static String readField(ByteBuffer body, char code) {
        body.rewind();
        String field = readString(body);
        while (field.charAt(0) != code) {
            field = readString(body);
        }
        return field.substring(1);
    }

    private static String readString(ByteBuffer body) {
        int start = body.position();
        while (body.get() != 0) {
            // Advances past the terminator.
        }
        return new String(body.array(), start, body.position() - start - 1, StandardCharsets.UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
