package dev.tidemark.log.store;

import dev.tidemark.core.codec.Codec;
import dev.tidemark.transport.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link ReplicaState} in two alternating slots, so that a torn write leaves the previous state. Writing in
 * place needs no file system journal commit, which would delay elections on a busy disk. The open file also locks the
 * directory against a second process. Any thread may call any method.
 */
public final class ReplicaStateFile implements Closeable {
    private static final int SLOT_BYTES = 4096;
    private static final int SLOT_COUNT = 2;
    private static final Codec<Slot> CODEC = Codec.of(Slot.class);

    private final Path file;
    private final FileChannel channel;
    private final LogSpace space;
    private final boolean wasMissing;
    private volatile Slot current;

    private record Slot(long sequence, ReplicaState state) {}

    ReplicaStateFile(Path file, NodeAddress address, LogSpace space) throws IOException {
        this.space = space;
        this.file = file;
        channel = FileIo.openChannel(file);
        try {
            lockFile();
            Slot stored = readNewestSlot();
            wasMissing = stored == null;
            current = stored != null ? stored : new Slot(0, new ReplicaState(address, null, 0, null, false));
            if (!current.state().address().equals(address)) {
                throw new IOException(file.getParent() + " belongs to log replica "
                        + current.state().address() + " of cluster "
                        + current.state().clusterId() + ", not to " + address);
            }
        } catch (IOException failure) {
            channel.close();
            throw failure;
        }
    }

    public ReplicaState getState() {
        return current.state();
    }

    /** Makes the changed state durable before it returns. */
    public synchronized void updateState(UnaryOperator<ReplicaState> change) {
        Slot next = new Slot(current.sequence() + 1, change.apply(current.state()));
        if (next.state().equals(current.state())) {
            return;
        }
        ByteBuffer slotBytes = ByteBuffer.allocate(SLOT_BYTES).put(FileIo.encodeFrame(CODEC.encode(next)));
        try {
            space.runWrite(
                    () -> FileIo.writeFully(channel, slotBytes.clear(), next.sequence() % SLOT_COUNT * SLOT_BYTES),
                    () -> {});
            channel.force(false);
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("write " + file, failure);
        }
        current = next;
    }

    /** Returns whether neither slot was valid when the file was opened. */
    boolean wasMissing() {
        return wasMissing;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void lockFile() throws IOException {
        try {
            if (channel.tryLock() == null) {
                throw new IOException(file.getParent() + " is in use by another process");
            }
        } catch (OverlappingFileLockException failure) {
            throw new IOException(file.getParent() + " is in use by this process", failure);
        }
    }

    private @Nullable Slot readNewestSlot() throws IOException {
        Slot newest = null;
        for (long index = 0; index < SLOT_COUNT; index++) {
            byte[] body = FileIo.decodeFrame(FileIo.readBytes(channel, index * SLOT_BYTES, SLOT_BYTES), file);
            Slot slot = body == null ? null : CODEC.decode(body);
            if (slot != null && (newest == null || slot.sequence() > newest.sequence())) {
                newest = slot;
            }
        }
        return newest;
    }
}
