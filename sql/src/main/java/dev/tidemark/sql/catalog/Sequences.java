package dev.tidemark.sql.catalog;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.Texts;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks up sequences. An identity or serial column describes its own, unless {@link Catalog#sequences} has one with that id. */
public final class Sequences {
    private static final String NAME_SUFFIX = "_seq";

    private Sequences() {}

    /** Returns all sequences by id, each with a name of its own. */
    public static Map<Integer, SequenceDefinition> listSequences(Catalog catalog) {
        Map<Integer, SequenceDefinition> sequences = new TreeMap<>(catalog.sequences());
        Set<String> names = sequences.values().stream()
                .map(SequenceDefinition::name)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
        for (TableDefinition table : new TreeMap<>(catalog.tables()).values()) {
            for (int position = 0;
                    table.kind() == TableKind.BASE && position < table.columns().size();
                    position++) {
                if (table.columns().get(position).sequenceId() != null
                        && getColumnSequence(catalog.sequences(), table, position)
                                instanceof SequenceDefinition sequence
                        && sequence.name() == null) {
                    sequences.put(
                            sequence.id(),
                            sequence.withName(addName(
                                    table.name() + "_"
                                            + table.columns().get(position).name(),
                                    names)));
                }
            }
        }
        return sequences;
    }

    /** Returns the ids of the counters that the sequences of {@code catalog} may use, including those of its pending tables. */
    public static Set<Integer> listCounterIds(Catalog catalog) {
        return Stream.concat(
                        catalog.sequences().values().stream()
                                .map(sequence -> sequence.counter().id()),
                        catalog.tables().values().stream()
                                .flatMap(table -> table.columns().stream())
                                .map(ColumnDefinition::sequenceId)
                                .filter(Objects::nonNull))
                .collect(Collectors.toSet());
    }

    /** Adds the first unused name that derives from {@code stem} to {@code names}, and returns it. */
    private static String addName(String stem, Set<String> names) {
        for (int number = 0; ; number++) {
            String suffix = NAME_SUFFIX + (number == 0 ? "" : number);
            String name = Texts.truncateUtf8(stem, Limits.MAX_NAME_BYTES - suffix.length()) + suffix;
            if (names.add(name)) {
                return name;
            }
        }
    }

    /** Returns the sequence of the identity or serial column at {@code position}, which may have no name. {@code stored} are those of the catalog. */
    public static SequenceDefinition getColumnSequence(
            Map<Integer, SequenceDefinition> stored, TableDefinition table, int position) {
        ColumnDefinition column = table.columns().get(position);
        int id = Objects.requireNonNull(column.sequenceId());
        ColumnDefinition.Numbering numbering = column.getNumbering();
        return stored.get(id) instanceof SequenceDefinition sequence
                ? sequence
                : new SequenceDefinition(
                        id,
                        null,
                        column.type(),
                        new SequenceDefinition.Range(
                                1, SequenceDefinition.getMaximum(column.type()), numbering.increment(), false),
                        numbering.start(),
                        numbering.cacheSize(),
                        new SequenceDefinition.Counter(id, numbering.firstValue(), false),
                        new SequenceDefinition.Owner(table.id(), position, true));
    }

    /** Returns the sequence that the {@code regclass} value {@code relation} names. */
    public static SequenceDefinition getSequence(Catalog catalog, Row relation) {
        int id = (int) relation.getLong(0);
        SequenceDefinition sequence =
                catalog.sequences().get(id) instanceof SequenceDefinition stored && stored.name() != null
                        ? stored
                        : listSequences(catalog).get(id);
        if (sequence == null) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.get(1) + "\" is not a sequence");
        }
        return sequence;
    }
}
