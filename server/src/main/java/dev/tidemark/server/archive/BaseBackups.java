package dev.tidemark.server.archive;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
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
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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

    /** Records that all runs of the backup {@code id} have been read back intact. Release 0.5.0 did not read them. */
    void markVerified(String id) throws IOException {
        ArchiveFormat.writeMarker(store, getVerifiedDirectory() + id);
    }

    Set<String> listVerifiedIds() throws IOException {
        return Set.copyOf(store.listNames(getVerifiedDirectory(), ""));
    }

    /** Returns the ids of the backups that have a description, in ascending order. */
    List<String> listIds() throws IOException {
        return store.listNames(getDescriptionDirectory(), "").stream()
                .filter(ID_SYNTAX.asMatchPredicate())
                .toList();
    }

    /** Returns the backups that have a readable description and all their parts, and none of {@code damagedKeys}, oldest first. */
    List<BaseBackup> listCompleteBackups(Set<String> damagedKeys) throws IOException {
        List<String> ids = listIds();
        Set<String> partKeys = Sets.difference(listStoredPartKeys(""), damagedKeys);
        List<BaseBackup> backups = new ArrayList<>();
        for (String id : ids) {
            try {
                String key = getDescriptionDirectory() + id;
                BaseBackup base =
                        ArchiveFormat.readRecords(store, key, DESCRIPTION_CODEC).getFirst();
                if (damagedKeys.contains(key) || !partKeys.containsAll(listPartKeys(base))) {
                    throw new DamagedArchiveException(key, "has missing or damaged parts");
                }
                backups.add(base);
            } catch (DamagedArchiveException damage) {
                LOGGER.debug("base backup {} is unusable: {}", id, damage.getMessage());
            }
        }
        return backups;
    }

    boolean hasAllObjects(BaseBackup base) throws IOException {
        return store.hasObject(getDescriptionDirectory() + base.id())
                && listStoredPartKeys(base.id()).containsAll(listPartKeys(base));
    }

    List<String> listPartKeys(BaseBackup base) {
        return base.checkpoints().stream()
                .flatMap(checkpoint -> listPartKeys(base.id(), checkpoint).stream())
                .toList();
    }

    /** Writes one checkpoint of {@code base} into the new {@code directory}, and verifies its runs. */
    public void downloadCheckpoint(BaseBackup base, ArchivedCheckpoint checkpoint, Path directory) throws IOException {
        Files.createDirectory(directory);
        if (downloadRuns(base.id(), checkpoint, directory, true, () -> true) instanceof Long runId) {
            throw createRunDamage(base, checkpoint, runId);
        }
        Manifest.getFile(directory).write(checkpoint.manifest());
    }

    /** Reads all runs of {@code base}, and marks it as verified or throws {@link DamagedArchiveException}. */
    void verifyBackup(BaseBackup base, BooleanSupplier isActive) throws IOException {
        for (ArchivedCheckpoint checkpoint : base.checkpoints()) {
            if (findDamagedRun(base.id(), checkpoint, isActive) instanceof Long runId) {
                throw createRunDamage(base, checkpoint, runId);
            }
        }
        markVerified(base.id());
    }

    /** Returns the id of an archived run that a restore would refuse, or null. The temporary directory holds one run at a time. */
    @Nullable
    Long findDamagedRun(String id, ArchivedCheckpoint checkpoint, BooleanSupplier isActive) throws IOException {
        Path directory = Files.createTempDirectory("tidemark-archive-");
        try {
            return downloadRuns(id, checkpoint, directory, false, isActive);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Returns the id of the first run that is damaged or absent, or null. The data of one run is consecutive. */
    private @Nullable Long downloadRuns(
            String id, ArchivedCheckpoint checkpoint, Path directory, boolean keepsFiles, BooleanSupplier isActive)
            throws IOException {
        Set<Long> unverifiedIds = new HashSet<>(checkpoint.manifest().collectRunIds());
        Long currentId = null;
        for (String key : listPartKeys(id, checkpoint)) {
            BaseArchiver.checkActive(isActive);
            for (RunData data : ArchiveFormat.readRecords(store, key, DATA_CODEC)) {
                if (currentId != null && currentId != data.runId()) {
                    if (!verifyRun(RunDirectory.getFile(directory, currentId), keepsFiles)) {
                        return currentId;
                    }
                    unverifiedIds.remove(currentId);
                }
                currentId = data.runId();
                Files.write(
                        RunDirectory.getFile(directory, data.runId()),
                        data.data().getArray(),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND);
            }
        }
        for (long runId : unverifiedIds) {
            if (!verifyRun(RunDirectory.getFile(directory, runId), keepsFiles)) {
                return runId;
            }
        }
        return null;
    }

    private static boolean verifyRun(Path file, boolean keepsFile) throws IOException {
        try {
            Run.verifyFile(file);
        } catch (CorruptDataException _) {
            return false;
        }
        if (!keepsFile) {
            Files.delete(file);
        }
        return true;
    }

    private DamagedArchiveException createRunDamage(BaseBackup base, ArchivedCheckpoint checkpoint, long runId) {
        return new DamagedArchiveException(
                getDescriptionDirectory() + base.id(),
                "is damaged in run %d of partition %d"
                        .formatted(runId, checkpoint.manifest().partition()));
    }

    /** Deletes all objects of the complete and incomplete backups whose ids {@code isObsolete} accepts, descriptions first. */
    void deleteBackups(Predicate<String> isObsolete) throws IOException {
        for (String directory : List.of(getDescriptionDirectory(), getVerifiedDirectory(), getPartDirectory())) {
            for (String name : store.listNames(directory, "")) {
                Matcher id = ID_SYNTAX.matcher(name);
                if (id.lookingAt() && isObsolete.test(id.group())) {
                    store.deleteObject(directory + name);
                }
            }
        }
    }

    private Set<String> listStoredPartKeys(String afterName) throws IOException {
        return store.listNames(getPartDirectory(), afterName).stream()
                .map(name -> getPartDirectory() + name)
                .collect(Collectors.toSet());
    }

    private List<String> listPartKeys(String id, ArchivedCheckpoint checkpoint) {
        return IntStream.range(0, checkpoint.partCount())
                .mapToObj(index -> getPartDirectory()
                        + formatPartName(id, checkpoint.manifest().partition(), index))
                .toList();
    }

    private static String formatPartName(String id, int partition, int partIndex) {
        return id + "-" + partition + "-" + partIndex;
    }

    private String getDescriptionDirectory() {
        return logId + "/bases/";
    }

    private String getVerifiedDirectory() {
        return logId + "/verified/";
    }

    private String getPartDirectory() {
        return logId + "/parts/";
    }
}
