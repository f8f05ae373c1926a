package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.Overlay;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** Combines the changes of a transaction's statements, so that each key appears once. It reuses its buffers. */
final class ChangeMerger {
    private static final int RETAINED_KEY_COUNT = 128;

    private final ByteWriter concatenation = new ByteWriter(4096);
    private final LongOpenHashSet keyHashes = new LongOpenHashSet(RETAINED_KEY_COUNT);
    private final LongOpenHashSet repeatedKeyHashes = new LongOpenHashSet();

    /** The changes of the last call's keys that several statements may have changed, in order. */
    private List<TableChanges> repeatedChanges = List.of();

    /** Returns the net changes of {@code effects}, which apply in order. They are valid until the next call. */
    ChangeCursor merge(List<EncodedEffect> effects) {
        repeatedChanges = List.of();
        if (effects.size() == 1) {
            return new ChangeCursor(effects.getFirst().changes());
        }
        findRepeatedKeys(effects);
        concatenation.reset();
        repeatedChanges = new ArrayList<>(0);
        for (EncodedEffect effect : effects) {
            if (repeatedKeyHashes.isEmpty()) {
                concatenation.writeRaw(
                        effect.changes().getArray(), 0, effect.changes().getLength());
                continue;
            }
            for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                if (repeatedKeyHashes.contains(combineHash(changes))) {
                    repeatedChanges.add(new TableChanges(
                            changes.getTableId(),
                            changes.isAdditive(),
                            List.of(changes.getChange().decode())));
                } else {
                    changes.copyWithHeader(concatenation);
                }
            }
        }
        if (!repeatedChanges.isEmpty()) {
            Bytes netChanges = ChangeCursor.encode(Overlay.mergeChanges(repeatedChanges));
            concatenation.writeRaw(netChanges.getArray(), 0, netChanges.getLength());
        }
        return new ChangeCursor(concatenation.getArray(), concatenation.getLength());
    }

    List<TableChanges> getRepeatedChanges() {
        return repeatedChanges;
    }

    private void findRepeatedKeys(List<EncodedEffect> effects) {
        keyHashes.clear();
        keyHashes.trim(RETAINED_KEY_COUNT);
        repeatedKeyHashes.clear();
        repeatedKeyHashes.trim(RETAINED_KEY_COUNT);
        // The changes of one statement have distinct keys, so those of the last, often the largest, need not be added.
        int remainingCount = effects.size();
        for (EncodedEffect effect : effects) {
            remainingCount--;
            for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                long hash = combineHash(changes);
                if (remainingCount == 0 ? keyHashes.contains(hash) : !keyHashes.add(hash)) {
                    repeatedKeyHashes.add(hash);
                }
            }
        }
    }

    private static long combineHash(ChangeCursor changes) {
        return ChangeCursor.combineIdentity(changes.getTableId(), changes.getKeyHash());
    }
}
