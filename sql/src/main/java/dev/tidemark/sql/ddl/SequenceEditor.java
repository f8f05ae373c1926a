package dev.tidemark.sql.ddl;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.SequenceDefinition.Counter;
import dev.tidemark.sql.catalog.SequenceDefinition.Owner;
import dev.tidemark.sql.catalog.SequenceDefinition.Range;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.SequenceFunctions;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.SequenceOptions;
import dev.tidemark.sql.syntax.SequenceOptions.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, changes and drops sequences, and keeps them consistent with the columns that own or call them. */
record SequenceEditor(CatalogEditor catalog) {
    void createSequence(Definition.CreateSequence create) {
        if (checkNewName(create.name(), create.ifNotExists())) {
            SqlType type = Objects.requireNonNullElse(create.options().type(), SqlType.INT8);
            putSequence(defineSequence(type, create.options())
                    .withName(create.name().name())
                    .withOwner(resolveOwner(create.options().ownerNames())));
        }
    }

    void alterSequence(Definition.AlterSequence alter) {
        if (findSequence(alter.name(), alter.ifExists()) instanceof SequenceDefinition sequence) {
            SequenceDefinition changed = applyOptions(getStoredForm(sequence), alter.options());
            if (alter.options().ownerNames() instanceof List<String> ownerNames) {
                if (sequence.owner() instanceof Owner owner && owner.isBuiltIn()) {
                    throw SqlException.createUnsupported(
                            "changing the owner of the sequence of an identity or serial column");
                }
                changed = changed.withOwner(resolveOwner(ownerNames));
            }
            putSequence(changed);
        }
    }

    void renameSequence(Definition.RenameRelation rename) {
        if (findSequence(rename.name(), rename.ifExists()) instanceof SequenceDefinition sequence) {
            checkNewName(new QualifiedName(null, rename.newName(), 0), false);
            putSequence(sequence.withName(rename.newName()));
            reconcileSequences(false);
        }
    }

    void dropSequences(Definition.Drop drop) {
        for (QualifiedName name : drop.names()) {
            if (!(findSequence(name, drop.ifExists()) instanceof SequenceDefinition sequence)) {
                continue;
            }
            if (sequence.owner() instanceof Owner owner && owner.isBuiltIn()) {
                TableDefinition table = getTable(owner.tableId());
                ColumnDefinition column = table.columns().get(owner.position());
                removeDefault(table, owner.position(), sequence.getName(), drop.cascade() && column.serial());
            }
            catalog.getSequences().remove(sequence.id());
        }
        reconcileSequences(drop.cascade());
    }

    /** {@code setval}. */
    void setValue(SequenceValue change) {
        SequenceDefinition sequence = Sequences.getSequence(catalog.buildCatalog(), change.relation());
        if (change.value() < sequence.range().minimum()
                || change.value() > sequence.range().maximum()) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
                            .formatted(
                                    change.value(),
                                    sequence.name(),
                                    sequence.range().minimum(),
                                    sequence.range().maximum()));
        }
        putSequence(getStoredForm(sequence)
                .withCounter(new Counter(catalog.allocateId(), change.value(), change.isUsed())));
    }

    /** Returns {@code column}, which is at {@code position} of {@code table}, with a new sequence. */
    ColumnDefinition addIdentity(
            TableDefinition table, int position, ColumnDefinition column, Definition.Identity identity) {
        SequenceDefinition sequence =
                defineSequence(column.type(), identity.options()).withOwner(new Owner(table.id(), position, true));
        if (identity.options().name() instanceof QualifiedName name) {
            checkNewName(name, false);
            sequence = sequence.withName(name.name());
        }
        Range range = sequence.range();
        if (sequence.name() != null
                || !range.equals(new Range(
                        1, SequenceDefinition.getMaximum(column.type()), Math.abs(range.increment()), false))) {
            putSequence(sequence);
        }
        return column.withSequence(
                sequence.id(),
                identity.generatedAlways(),
                identity.serial(),
                new ColumnDefinition.Numbering(
                        sequence.start(), sequence.counter().value(), range.increment(), sequence.cacheSize()));
    }

    void alterIdentity(TableDefinition table, int position, SequenceOptions options) {
        if (table.columns().get(position).sequenceId() == null) {
            throw ColumnChanges.createStateError(table, position, "is not an identity column");
        }
        putSequence(applyOptions(Sequences.getColumnSequence(catalog.getSequences(), table, position), options));
    }

    /** Restarts the sequences that the columns of {@code table} own. */
    void restartSequences(TableDefinition table) {
        for (SequenceDefinition sequence :
                Sequences.listSequences(catalog.buildCatalog()).values()) {
            if (sequence.owner() instanceof Owner owner && owner.tableId() == table.id()) {
                putSequence(
                        applyOptions(getStoredForm(sequence), SequenceOptions.of(Kind.RESTART, OptionalLong.empty())));
            }
        }
    }

    /**
     * Drops the sequences that have lost their owners, gives those of identity columns a changed type, and updates the defaults that call a sequence.
     *
     * @throws SqlException 2BP01 if a default has lost its sequence, unless {@code cascade}
     */
    void reconcileSequences(boolean cascade) {
        for (SequenceDefinition sequence : List.copyOf(catalog.getSequences().values())) {
            if (sequence.owner() instanceof Owner owner) {
                ColumnDefinition column = catalog.getTables().get(owner.tableId()) instanceof TableDefinition table
                        ? table.columns().get(owner.position())
                        : null;
                if (column == null
                        || column.hidden()
                        || (owner.isBuiltIn() && !Objects.equals(column.sequenceId(), sequence.id()))) {
                    catalog.getSequences().remove(sequence.id());
                } else if (owner.isBuiltIn() && hasNewType(owner, column)) {
                    putSequence(applyOptions(sequence, new SequenceOptions(Map.of(), column.type(), null, null, null)));
                }
            }
        }
        Supplier<Map<Integer, SequenceDefinition>> sequences =
                Suppliers.memoize(() -> Sequences.listSequences(catalog.buildCatalog()));
        for (TableDefinition table : List.copyOf(catalog.getTables().values())) {
            for (int position = 0;
                    table.kind() == TableKind.BASE && position < table.columns().size();
                    position++) {
                if (table.columns().get(position).defaultValue() instanceof Expression value
                        && Expressions.containsNode(value, SessionFunctions::isCall)) {
                    updateDefault(getTable(table.id()), position, value, sequences.get(), cascade);
                }
            }
        }
    }

    private boolean hasNewType(Owner owner, ColumnDefinition column) {
        return catalog.getOriginal().tables().get(owner.tableId()) instanceof TableDefinition earlier
                && owner.position() < earlier.columns().size()
                && !earlier.columns().get(owner.position()).type().equals(column.type());
    }

    /** The serial column at {@code position} is about to lose its default. As in PostgreSQL, it keeps owning its sequence. */
    void detachSequence(TableDefinition table, int position) {
        if (table.columns().get(position).sequenceId() instanceof Integer id) {
            putSequence(Objects.requireNonNull(
                            Sequences.listSequences(catalog.buildCatalog()).get(id))
                    .withOwner(new Owner(table.id(), position, false)));
        }
    }

    /** Returns {@code changed}, in which each sequence whose derived name is no longer that in {@code original} stores the latter. */
    static Catalog keepNames(Catalog original, Catalog changed) {
        Map<Integer, SequenceDefinition> earlier = Sequences.listSequences(original);
        Catalog result = changed;
        // A stored name can displace another derived one.
        while (true) {
            Map<Integer, SequenceDefinition> stored = new TreeMap<>(result.sequences());
            Sequences.listSequences(result).forEach((id, sequence) -> {
                if (earlier.get(id) instanceof SequenceDefinition old
                        && !old.getName().equals(sequence.name())
                        && !(stored.get(id) instanceof SequenceDefinition named && named.name() != null)) {
                    stored.put(id, sequence.withName(old.name()));
                }
            });
            if (stored.equals(result.sequences())) {
                return result;
            }
            result = result.withSequences(stored);
        }
    }

    /** Returns {@code changed}, in which each sequence that {@code original} lacks stores PostgreSQL's name for it if it would derive another. */
    static Catalog nameNewSequences(Catalog original, Catalog changed) {
        if (changed.tables().equals(original.tables())) {
            return changed;
        }
        Map<Integer, SequenceDefinition> earlier = Sequences.listSequences(original);
        Map<Integer, SequenceDefinition> sequences = Sequences.listSequences(changed);
        Map<Integer, SequenceDefinition> stored = new TreeMap<>(changed.sequences());
        Set<String> earlierNames =
                earlier.values().stream().map(SequenceDefinition::getName).collect(Collectors.toSet());
        Map<Boolean, List<SequenceDefinition>> byNovelty = sequences.values().stream()
                .collect(Collectors.partitioningBy(sequence -> !earlier.containsKey(sequence.id())
                        && !earlierNames.contains(sequence.getName())
                        && !(stored.get(sequence.id()) instanceof SequenceDefinition named && named.name() != null)));
        Set<String> usedNames =
                new HashSet<>(Lists.transform(byNovelty.getOrDefault(false, List.of()), SequenceDefinition::getName));
        Supplier<CatalogEditor> editor = Suppliers.memoize(() -> new CatalogEditor(changed));
        for (SequenceDefinition sequence : byNovelty.getOrDefault(true, List.of())) {
            Owner owner = Objects.requireNonNull(sequence.owner());
            TableDefinition table = changed.getTable(owner.tableId());
            String name = CatalogEditor.generateName(
                    table.name(),
                    List.of(table.columns().get(owner.position()).name()),
                    "seq",
                    candidate -> editor.get().findRelation(candidate) != null || !usedNames.add(candidate));
            // A stored name can displace a derived one, so all later ones are stored too.
            if (!name.equals(sequence.name()) || !stored.equals(changed.sequences())) {
                stored.put(sequence.id(), sequence.withName(name));
            }
        }
        return stored.equals(changed.sequences()) ? changed : changed.withSequences(stored);
    }

    private void updateDefault(
            TableDefinition table,
            int position,
            Expression value,
            Map<Integer, SequenceDefinition> sequences,
            boolean cascade) {
        List<Row> missing = new ArrayList<>();
        Expression updated = Expressions.rewrite(value, node -> {
            if (SequenceFunctions.findSequence(node) instanceof Row relation) {
                if (sequences.get((int) relation.getLong(0)) instanceof SequenceDefinition sequence) {
                    return SequenceFunctions.createCall(sequence);
                }
                missing.add(relation);
            }
            return node;
        });
        if (missing.isEmpty()) {
            catalog.putTable(
                    table.withColumn(position, table.columns().get(position).withDefault(updated)));
        } else {
            removeDefault(table, position, String.valueOf(missing.getFirst().get(1)), cascade);
        }
    }

    private void removeDefault(TableDefinition table, int position, String sequenceName, boolean isPermitted) {
        ColumnDefinition column = table.columns().get(position);
        String description = "default value for column " + column.name() + " of table " + table.name();
        if (!isPermitted) {
            throw SqlError.of(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop sequence " + sequenceName + " because other objects depend on it")
                    .withDetail(description + " depends on it")
                    .toException();
        }
        catalog.addNotice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + description);
        catalog.putTable(table.withColumn(
                position, column.withSequence(null, false, false, null).withDefault(null)));
    }

    private SequenceDefinition defineSequence(SqlType type, SequenceOptions options) {
        long increment = options.getNumber(Kind.INCREMENT, 1, 1);
        Range defaults = getDefaultRange(type, increment);
        long start = increment > 0 ? options.getNumber(Kind.MINVALUE, 1, 1) : options.getNumber(Kind.MAXVALUE, -1, -1);
        start = options.getNumber(Kind.START, start, start);
        int id = catalog.allocateId();
        Counter counter = new Counter(id, options.getNumber(Kind.RESTART, start, start), false);
        return createChecked(
                new SequenceDefinition(id, null, type, defaults, start, 1, counter, null), options, counter);
    }

    /** Only the leader knows the current count, so without RESTART every count must keep its value. */
    private SequenceDefinition applyOptions(SequenceDefinition old, SequenceOptions options) {
        long start = options.getNumber(Kind.START, old.start(), old.start());
        if (options.numbers().containsKey(Kind.RESTART)) {
            return createChecked(
                    old,
                    options,
                    new Counter(catalog.allocateId(), options.getNumber(Kind.RESTART, start, start), false));
        }
        SequenceDefinition changed = createChecked(old, options, null);
        if (changed.range().increment() != old.range().increment()
                || ((old.range().cycles() || changed.range().cycles())
                        && !changed.range().equals(old.range()))) {
            throw SqlException.createUnsupported("changing the increment or the cycle of a sequence without RESTART");
        }
        return changed;
    }

    /** As in PostgreSQL, a bound that was that of the old type follows a new type. Without {@code newCounter}, {@link SequenceBounds} checks the current value. */
    private static SequenceDefinition createChecked(
            SequenceDefinition old, SequenceOptions options, @Nullable Counter newCounter) {
        Counter counter = Objects.requireNonNullElse(newCounter, old.counter());
        SqlType type = Objects.requireNonNullElse(options.type(), old.type());
        check(
                ColumnChanges.isInteger(type),
                "the type of a sequence or an identity column must be smallint, integer, or bigint");
        long increment = options.getNumber(Kind.INCREMENT, old.range().increment(), 1);
        long typeMaximum = SequenceDefinition.getMaximum(type);
        long oldTypeMaximum = SequenceDefinition.getMaximum(old.type());
        Range defaults = getDefaultRange(type, increment);
        long minimum = options.getNumber(
                Kind.MINVALUE,
                old.range().minimum() == ~oldTypeMaximum
                        ? ~typeMaximum
                        : old.range().minimum(),
                defaults.minimum());
        long maximum = options.getNumber(
                Kind.MAXVALUE,
                old.range().maximum() == oldTypeMaximum
                        ? typeMaximum
                        : old.range().maximum(),
                defaults.maximum());
        long start = options.getNumber(Kind.START, old.start(), old.start());
        long cacheSize = options.getNumber(Kind.CACHE, Math.max(old.cacheSize(), 1), 1);
        check(increment != 0, "INCREMENT must not be zero");
        check(
                minimum >= ~typeMaximum && maximum <= typeMaximum,
                "MINVALUE (%d) or MAXVALUE (%d) is out of range for type %s".formatted(minimum, maximum, type));
        check(minimum < maximum, "MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(minimum, maximum));
        for (long value : List.of(start, newCounter == null ? start : newCounter.value())) {
            check(
                    value >= minimum && value <= maximum,
                    "START or RESTART value (%d) must be between %d and %d".formatted(value, minimum, maximum));
        }
        check(cacheSize > 0, "CACHE (" + cacheSize + ") must be greater than zero");
        Range range = new Range(
                minimum,
                maximum,
                increment,
                Objects.requireNonNullElse(options.cycles(), old.range().cycles()));
        return new SequenceDefinition(old.id(), old.name(), type, range, start, cacheSize, counter, old.owner());
    }

    private static Range getDefaultRange(SqlType type, long increment) {
        long maximum = SequenceDefinition.getMaximum(type);
        return increment > 0 ? new Range(1, maximum, increment, false) : new Range(~maximum, -1, increment, false);
    }

    private static void check(boolean isValid, String message) {
        if (!isValid) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
        }
    }

    private @Nullable Owner resolveOwner(@Nullable List<String> names) {
        if (names == null || names.isEmpty()) {
            return null;
        }
        TableDefinition table = RelationNames.getTable(
                catalog.buildCatalog(),
                new QualifiedName(names.size() == 3 ? names.getFirst() : null, names.get(names.size() - 2), 0));
        return new Owner(table.id(), RelationNames.getColumn(table, names.getLast()), false);
    }

    private boolean checkNewName(QualifiedName name, boolean ifNotExists) {
        if (findByName(name) != null) {
            catalog.reportConflict(
                    ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
            return false;
        }
        return catalog.checkNewName(name, ifNotExists);
    }

    @Nullable
    SequenceDefinition findByName(QualifiedName name) {
        return Sequences.listSequences(catalog.buildCatalog()).values().stream()
                .filter(sequence -> name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                        && sequence.getName().equals(name.name()))
                .findFirst()
                .orElse(null);
    }

    private @Nullable SequenceDefinition findSequence(QualifiedName name, boolean ifExists) {
        SequenceDefinition sequence = findByName(name);
        if (sequence == null) {
            if (name.canResolveIn(QualifiedName.PUBLIC_SCHEMA) && catalog.findRelation(name.name()) != null) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a sequence");
            }
            catalog.reportConflict(ifExists, SqlState.UNDEFINED_TABLE, "sequence \"" + name + "\" does not exist");
        }
        return sequence;
    }

    /** Returns {@code sequence} without its name if that is derived. */
    private SequenceDefinition getStoredForm(SequenceDefinition sequence) {
        return catalog.getSequences().getOrDefault(sequence.id(), sequence.withName(null));
    }

    private TableDefinition getTable(int id) {
        return Objects.requireNonNull(catalog.getTables().get(id));
    }

    private void putSequence(SequenceDefinition sequence) {
        catalog.getSequences().put(sequence.id(), sequence);
    }
}
