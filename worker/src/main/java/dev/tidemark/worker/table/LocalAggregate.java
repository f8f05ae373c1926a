package dev.tidemark.worker.table;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.ValueKind;
import java.util.List;

/** The additive rows of a {@link TableDefinition.LocalAccumulation} over one partition, ordered by their key columns. */
public final class LocalAggregate implements DerivedKeyspace {
    /** Separates a key from its representation, and sorts before every value. */
    private static final int REPRESENTATION_MARKER = 0;

    private final TableDefinition.LocalAccumulation definition;
    private final Keyspace keyspace;
    private final Accumulator applyAccumulator;

    LocalAggregate(TableDefinition.LocalAccumulation definition, Keyspace keyspace) {
        this.definition = definition;
        this.keyspace = keyspace;
        this.applyAccumulator = new Accumulator(definition.accumulation());
    }

    static KeyspaceOptions createOptions(int keyWidth) {
        return new KeyspaceOptions(new ValueKind.Additive(keyWidth), true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    }

    public int getKeyWidth() {
        return definition.accumulation().keys().size();
    }

    @Override
    public int getId() {
        return definition.id();
    }

    @Override
    public Keyspace getKeyspace() {
        return keyspace;
    }

    @Override
    public void applyChanges(List<RowChange> changes, long timestamp) {
        for (RowChange change : changes) {
            if (change.oldRow() != null) {
                applyAccumulator.add(change.oldRow(), -1);
            }
            if (change.newRow() != null) {
                applyAccumulator.add(change.newRow(), 1);
            }
        }
        for (Update group : applyAccumulator.drain()) {
            keyspace.add(encodeKey(group.row()), timestamp, group.row().getEncoded());
        }
    }

    @Override
    public void writeDeltas(ChunkCursor updates, DeltaBuffer deltas) {
        Accumulator accumulator = new Accumulator(definition.accumulation());
        while (updates.next()) {
            accumulator.add(updates.copyRow(), updates.getDiff());
        }
        for (Update group : accumulator.drain()) {
            deltas.add(encodeKey(group.row()), group.row().getEncoded());
        }
    }

    /** Keeps apart equal keys that print differently, such as 1.0 and 1.00, as an {@link Accumulator} does. */
    private byte[] encodeKey(Row additiveRow) {
        ByteWriter writer = new ByteWriter(32);
        boolean isCanonical = true;
        for (int index = 0; index < getKeyWidth(); index++) {
            Object value = additiveRow.get(index);
            KeyCodec.writeValue(writer, value);
            isCanonical &= value == null || value instanceof Long || value instanceof String;
        }
        if (!isCanonical) {
            writer.writeByte(REPRESENTATION_MARKER);
            writer.writeBytes(additiveRow.slice(0, getKeyWidth()).getEncoded());
        }
        return writer.toByteArray();
    }
}
