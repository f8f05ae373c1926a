package dev.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.core.codec.Tags;
import dev.tidemark.transport.Endpoint;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the declarations of stored types and messages with {@code stored-format.txt}, which describes them as they were released.
 * Types may be renamed, and may gain subtypes, constants and trailing components. To pin those additions for a release,
 * replace the resource with {@code target/stored-format.txt}, which this test writes.
 */
class StoredFormatTest {
    /** The current class of each type that is encoded at the top level of a file, a log record, a stored row or opaque bytes in a message. */
    private static final Map<String, String> ROOT_CLASSES = Map.ofEntries(
            Map.entry("archive-base", "server.archive.BaseBackup"),
            Map.entry("archive-entry", "log.LogEntry"),
            Map.entry("archive-run-data", "server.archive.BaseBackup$RunData"),
            Map.entry("backup-record", "server.backup.BackupRecord"),
            Map.entry("bytes-carried-read", "commit.change.CarriedRead"),
            Map.entry("bytes-leadership", "log.Leadership"),
            Map.entry("bytes-page-token", "worker.read.PageToken"),
            Map.entry("bytes-program", "commit.protocol.Program"),
            Map.entry("bytes-statement-plan", "sql.plan.StatementPlan"),
            Map.entry("bytes-write-footprint", "commit.change.WriteFootprint"),
            Map.entry("cluster-state", "commit.cluster.ClusterState"),
            Map.entry("control-record", "commit.format.ControlRecord"),
            Map.entry("error-row", "core.SqlError"),
            Map.entry("lock-history", "commit.sequencer.LockHistory$Snapshot"),
            Map.entry("log-membership", "log.store.Membership"),
            Map.entry("log-replica-state", "log.store.ReplicaStateFile$Slot"),
            Map.entry("log-snapshot", "log.store.LogSnapshot"),
            Map.entry("outcome-signature", "commit.outcome.OutcomeSignature"),
            Map.entry("partition-manifest", "worker.partition.Manifest"),
            Map.entry("partition-record", "commit.format.PartitionRecord"),
            Map.entry("run-summary", "worker.store.Run$Summary"),
            Map.entry("single-outcome", "commit.outcome.OutcomeRow$SingleOutcome"),
            Map.entry("statement-output", "commit.change.StatementOutput"),
            Map.entry("topology", "commit.format.Topology"));

    private static final String CALL_PREFIX = "call-";
    private static final Map<String, Class<?>> ROOTS = collectRoots();

    private final Map<String, Map<String, String>> releasedMembers = new HashMap<>();
    private final Set<Map.Entry<String, Class<?>>> comparedPairs = new HashSet<>();

    @Test
    void releasedTagsAndComponentsAreUnchanged() throws Exception {
        Files.writeString(Path.of("target", "stored-format.txt"), describeCurrentFormat());
        readReleasedFormat();
        for (Map.Entry<String, String> root : releasedMembers.get("roots").entrySet()) {
            assertThat(ROOTS).containsKey(root.getKey());
            compareType(root.getValue(), ROOTS.get(root.getKey()), root.getKey());
        }
        assertThat(comparedPairs.stream().map(Map.Entry::getKey).distinct()).hasSize(releasedMembers.size() - 1);
    }

    @Test
    void encodedSubtypesHaveExplicitTags() throws Exception {
        assertThat(listEncodedTypes().stream()
                        .filter(type -> type.isInterface() && type.isSealed())
                        .flatMap(type -> Tags.getSubtypesByTag(type).values().stream())
                        .filter(subtype -> !subtype.isAnnotationPresent(Tag.class)))
                .as("subtypes without @Tag")
                .isEmpty();
    }

    /** Reads blocks of a type name followed by indented lines, each with a member's name or tag and its type or name. */
    private void readReleasedFormat() throws IOException {
        Map<String, String> members = new LinkedHashMap<>();
        for (String line : Resources.readLines(Resources.getResource("stored-format.txt"), StandardCharsets.UTF_8)) {
            if (line.startsWith(" ")) {
                List<String> fields = Splitter.on(' ').limit(2).splitToList(line.strip());
                members.put(fields.get(0), fields.get(1));
            } else {
                members = new LinkedHashMap<>();
                releasedMembers.put(line, members);
            }
        }
    }

    private void compareType(String releasedType, Type currentType, String location) {
        List<String> releasedNames = Splitter.on(' ').splitToList(releasedType);
        List<Class<?>> currentClasses = flattenType(currentType).toList();
        assertThat(currentClasses).as("type of %s", location).hasSameSizeAs(releasedNames);
        for (int index = 0; index < releasedNames.size(); index++) {
            String name = releasedNames.get(index);
            Class<?> current = currentClasses.get(index);
            if (!releasedMembers.containsKey(name)) {
                assertThat(formatClass(current)).as("type of %s", location).isEqualTo(name);
            } else if (comparedPairs.add(Map.entry(name, current))) {
                compareMembers(name, current);
            }
        }
    }

    private void compareMembers(String name, Class<?> current) {
        Map<String, String> members = releasedMembers.get(name);
        assertThat(getKind(current)).as("kind of %s", current).isEqualTo(name.substring(0, name.indexOf(':')));
        if (current.isRecord()) {
            compareComponents(name, current.getRecordComponents());
        } else if (current.isEnum()) {
            assertThat(describeMembers(current))
                    .as("constants of %s", name)
                    .containsKeys(members.keySet().toArray(String[]::new));
        } else {
            Map<Integer, Class<?>> subtypes = Tags.getSubtypesByTag(current);
            members.forEach((tag, subtype) -> {
                Class<?> currentSubtype = subtypes.get(Integer.parseUnsignedInt(tag, 16));
                assertThat(currentSubtype).as("%s, with tag 0x%s", subtype, tag).isNotNull();
                compareType(subtype, currentSubtype, subtype);
            });
        }
    }

    private void compareComponents(String name, RecordComponent[] components) {
        List<String> currentNames =
                Arrays.stream(components).map(RecordComponent::getName).toList();
        Map<String, String> members = releasedMembers.get(name);
        assertThat(currentNames).as("components of %s", name).hasSizeGreaterThanOrEqualTo(members.size());
        int index = 0;
        for (Map.Entry<String, String> member : members.entrySet()) {
            String location = name + "." + member.getKey();
            assertThat(currentNames.indexOf(member.getKey()))
                    .as("index of %s", location)
                    .isIn(index, -1);
            compareType(member.getValue(), components[index++].getGenericType(), location);
        }
        // A format without calls is that of a release whose nodes cannot run beside later ones.
        if (releasedMembers.get("roots").keySet().stream().anyMatch(root -> root.startsWith(CALL_PREFIX))) {
            assertThat(Arrays.copyOfRange(components, index, components.length))
                    .as("appended components of %s", name)
                    .allMatch(component -> component.isAnnotationPresent(Since.class), "have @Since");
        }
    }

    private static String describeCurrentFormat() {
        List<String> lines = new ArrayList<>(List.of("roots"));
        ROOTS.forEach((root, type) -> lines.add("  " + root + " " + formatClass(type)));
        for (Class<?> type : listEncodedTypes()) {
            lines.add(formatClass(type));
            describeMembers(type).forEach((key, value) -> lines.add("  " + key + " " + value));
        }
        return String.join("\n", lines) + "\n";
    }

    private static Map<String, String> describeMembers(Class<?> type) {
        Map<String, String> members = new LinkedHashMap<>();
        if (type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
                members.put(
                        component.getName(),
                        flattenType(component.getGenericType())
                                .map(StoredFormatTest::formatClass)
                                .collect(Collectors.joining(" ")));
            }
        } else if (type.isEnum()) {
            Tags.getConstantsByTag(type)
                    .forEach((tag, constant) -> members.put("%08x".formatted(tag), constant.name()));
        } else {
            Tags.getSubtypesByTag(type)
                    .forEach((tag, subtype) -> members.put("%08x".formatted(tag), formatClass(subtype)));
        }
        return members;
    }

    private static Set<Class<?>> listEncodedTypes() {
        Set<Class<?>> types = new TreeSet<>(Comparator.comparing(Class::getName));
        ROOTS.values().forEach(root -> addReachableTypes(root, types));
        return types;
    }

    private static void addReachableTypes(Class<?> type, Set<Class<?>> types) {
        if (getKind(type).isEmpty() || !types.add(type) || type.isEnum()) {
            return;
        }
        Stream<Class<?>> children = type.isRecord()
                ? Arrays.stream(type.getRecordComponents())
                        .flatMap(component -> flattenType(component.getGenericType()))
                : Tags.getSubtypesByTag(type).values().stream();
        children.forEach(child -> addReachableTypes(child, types));
    }

    /** Returns the classes of {@code type} in prefix order, with primitives boxed as their encodings are the same. */
    private static Stream<Class<?>> flattenType(Type type) {
        return type instanceof ParameterizedType generic
                ? Stream.concat(
                        flattenType(generic.getRawType()),
                        Arrays.stream(generic.getActualTypeArguments()).flatMap(StoredFormatTest::flattenType))
                : Stream.of(MethodType.methodType((Class<?>) type).wrap().returnType());
    }

    /** Returns the empty string for a type whose codec is built in. */
    private static String getKind(Class<?> type) {
        if (type.isRecord()) {
            return "record";
        }
        if (type.isEnum()) {
            return "enum";
        }
        return type.isSealed() ? "sealed" : "";
    }

    private static String formatClass(Class<?> type) {
        String kind = getKind(type);
        return kind.isEmpty()
                ? type.getSimpleName()
                : kind + ":" + type.getName().replace("dev.tidemark.", "");
    }

    /** Returns the {@link #ROOT_CLASSES}, and the request and the response of each endpoint that is a constant. */
    private static Map<String, Class<?>> collectRoots() {
        Map<String, Class<?>> roots = new TreeMap<>();
        try {
            for (Map.Entry<String, String> root : ROOT_CLASSES.entrySet()) {
                roots.put(root.getKey(), Class.forName("dev.tidemark." + root.getValue()));
            }
            for (JavaClass owner : ProductClasses.CLASSES) {
                for (JavaField declaration : owner.getFields()) {
                    if (declaration.getRawType().isEquivalentTo(Endpoint.class)
                            && declaration.getModifiers().contains(JavaModifier.STATIC)) {
                        addMessageRoots(declaration.reflect(), roots);
                    }
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot load the encoded types", e);
        }
        return roots;
    }

    private static void addMessageRoots(Field constant, Map<String, Class<?>> roots) throws IllegalAccessException {
        constant.setAccessible(true);
        String name = CALL_PREFIX + ((Endpoint<?, ?>) constant.get(null)).name();
        Type[] messageTypes = ((ParameterizedType) constant.getGenericType()).getActualTypeArguments();
        roots.put(name + "-request", (Class<?>) messageTypes[0]);
        roots.put(name + "-response", (Class<?>) messageTypes[1]);
    }
}
