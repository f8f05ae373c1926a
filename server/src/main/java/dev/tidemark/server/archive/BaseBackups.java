package dev.tidemark.server.archive;

import dev.tidemark.core.codec.Codec;
import dev.tidemark.server.archive.BaseBackup.ArchivedCheckpoint;
import dev.tidemark.server.archive.BaseBackup.RunData;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The base backups of the log {@code logId}. */
public record BaseBackups(ObjectStore store, String logId) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseBackups.class);
    private static final Codec<BaseBackup> DESCRIPTION_CODEC = Codec.of(BaseBackup.class);
    private static final Codec<RunData> DATA_CODEC = Codec.of(RunData.class);
    private static final Pattern ID_SYNTAX = Pattern.compile("\\d{19}-\\p{XDigit}{16}");

    static String generateId(long timestamp) {
        return LogSegments.formatTimestamp(timestamp) + "-"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    void writePart(String id, int partition, int partIndex, List<RunData> data) throws IOException {
        ArchiveFormat.writeRecords(
                store, getPartDirectory() + formatPartName(id, partition, partIndex), DATA_CODEC, data);
    }

    void writeDescription(BaseBackup base) throws IOException {
        ArchiveFormat.writeRecords(store, getDescriptionDirectory() + base.id(), DESCRIPTION_CODEC, List.of(base));
    }

    /** Returns the ids of the backups that have a description, in ascending order. */
    List<String> listIds() throws IOException {
        return store.listNames(getDescriptionDirectory(), "").stream()
                .filter(ID_SYNTAX.asMatchPredicate())
                .toList();
    }

    /** Returns the backups that have a readable description and all their parts, oldest first. */
    List<BaseBackup> listCompleteBackups() throws IOException {
        List<String> ids = listIds();
        Set<String> partNames = Set.copyOf(store.listNames(getPartDirectory(), ""));
        List<BaseBackup> backups = new ArrayList<>();
        for (String id : ids) {
            try {
                BaseBackup base = ArchiveFormat.readRecords(store, getDescriptionDirectory() + id, DESCRIPTION_CODEC)
                        .getFirst();
                if (!base.checkpoints().stream()
                        .allMatch(checkpoint -> partNames.containsAll(listPartNames(id, checkpoint)))) {
                    throw new DamagedArchiveException("some of its parts are missing");
                }
                backups.add(base);
            } catch (DamagedArchiveException damage) {
                LOGGER.warn("base backup {} is unusable: {}", id, damage.getMessage());
            }
        }
        return backups;
    }

    /** Writes one checkpoint of {@code base} into the new {@code directory}, and verifies its runs. */
    public void downloadCheckpoint(BaseBackup base, ArchivedCheckpoint checkpoint, Path directory) throws IOException {
        Files.createDirectory(directory);
        for (String name : listPartNames(base.id(), checkpoint)) {
            for (RunData data : ArchiveFormat.readRecords(store, getPartDirectory() + name, DATA_CODEC)) {
                Files.write(
                        RunDirectory.getFile(directory, data.runId()),
                        data.data().getArray(),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND);
            }
        }
        try {
            checkpoint.manifest().collectRunIds().forEach(id -> Run.verifyFile(RunDirectory.getFile(directory, id)));
        } catch (CorruptDataException damage) {
            throw new DamagedArchiveException("base backup " + base.id() + " is damaged: " + damage.getMessage());
        }
        Manifest.getFile(directory).write(checkpoint.manifest());
    }

    /** Deletes all objects of the complete and incomplete backups whose ids {@code isObsolete} accepts, descriptions first. */
    void deleteBackups(Predicate<String> isObsolete) throws IOException {
        for (String directory : List.of(getDescriptionDirectory(), getPartDirectory())) {
            for (String name : store.listNames(directory, "")) {
                Matcher id = ID_SYNTAX.matcher(name);
                if (id.lookingAt() && isObsolete.test(id.group())) {
                    store.deleteObject(directory + name);
                }
            }
        }
    }

    private static List<String> listPartNames(String id, ArchivedCheckpoint checkpoint) {
        return IntStream.range(0, checkpoint.partCount())
                .mapToObj(index -> formatPartName(id, checkpoint.manifest().partition(), index))
                .toList();
    }

    private static String formatPartName(String id, int partition, int partIndex) {
        return id + "-" + partition + "-" + partIndex;
    }

    private String getDescriptionDirectory() {
        return logId + "/bases/";
    }

    private String getPartDirectory() {
        return logId + "/parts/";
    }
}
