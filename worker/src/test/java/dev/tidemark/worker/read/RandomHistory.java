package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.CATEGORY;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static dev.tidemark.worker.TestSchema.LABEL;
import static dev.tidemark.worker.TestSchema.TOTALS_ID;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.table.DerivedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Writes random transactions, stages and DDL to a log, and keeps a full copy of each table for every timestamp. */
final class RandomHistory {
    static final int CATEGORY_COUNT = 12;
    static final int MAX_AMOUNT = 100;
    static final Expression INDEX_PREDICATE = new Expression.Comparison(
            ComparisonOperator.LESS,
            TestSchema.createColumn(TestSchema.AMOUNT),
            new Expression.Constant(MAX_AMOUNT / 2L, SqlType.INT8));

    private static final List<List<Integer>> INDEX_COLUMNS =
            List.of(List.of(CATEGORY), List.of(AMOUNT), List.of(CATEGORY, AMOUNT), List.of(LABEL));

    final TestLog log = new TestLog(1);
    final int keyCount;
    final Accumulation accumulation;
    private final boolean isWide;
    private final Random random;
    private final List<ColumnDefinition> columns = new ArrayList<>(TestSchema.ITEM_COLUMNS);
    private final List<TableDefinition.Index> indexes = new ArrayList<>();
    private final List<TableDefinition.LocalAccumulation> accumulations = new ArrayList<>();
    private final Map<Long, Row> items = new HashMap<>();
    private final Map<Long, Row> totals = new HashMap<>();
    private final NavigableMap<Long, Map<Integer, List<Row>>> versions = new TreeMap<>();
    private final Map<Long, OpenStage> stages = new TreeMap<>();
    private final Map<Long, RowRange> rangesByStageId = new HashMap<>();
    private int nextId = TestSchema.FIRST_FREE_ID;
    private boolean usesComputedKeys;
    private long since;

    /** What a stage is meant to write, and what its chunks sum to so far. */
    private record OpenStage(
            Map<Long, Optional<Row>> targetRows, Multiset<Row> stagedItems, List<Update> stagedTotals) {}

    /** With {@code isWide}, labels exceed the keys that an index stores, and the accumulation widens rows past the budgets. */
    RandomHistory(Random random, boolean isWide) {
        this.random = random;
        this.isWide = isWide;
        this.accumulation = isWide ? TestSchema.REPEATED_LABELS : TestSchema.AMOUNT_BY_CATEGORY;
        this.keyCount = 20 + random.nextInt(isWide ? 400 : 1500);
        changeCatalog();
    }

    long getSince() {
        return since;
    }

    int getOpenStageCount() {
        return stages.size();
    }

    TableDefinition getTable(int tableId) {
        return tableId == TOTALS_ID
                ? TestSchema.TOTALS
                : TestSchema.defineItems(List.copyOf(columns), List.copyOf(indexes), List.copyOf(accumulations));
    }

    /** Returns the rows at {@code timestamp}, with all current columns. */
    List<Row> getRows(int tableId, long timestamp) {
        var version = versions.floorEntry(timestamp);
        List<Row> rows = version == null ? List.of() : version.getValue().get(tableId);
        return tableId == TOTALS_ID ? rows : rows.stream().map(this::padItem).toList();
    }

    void appendRandomEntry() {
        int choice = random.nextInt(20);
        if (choice < 10) {
            appendTransactions();
        } else if (choice < 15) {
            appendChunk();
        } else if (choice < 17) {
            endStage();
        } else if (choice < 18) {
            changeCatalog();
        } else {
            since += random.nextLong(log.getLastTimestamp() - since + 1);
            log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(since));
        }
    }

    /** Opens a stage whose {@code pages} delete {@code deletedRows}. Later entries correct it, and commit or drop it. */
    void appendDeletion(List<Row> deletedRows, List<EncodedChanges> pages) {
        long stageId = nextId++;
        OpenStage stage = new OpenStage(new HashMap<>(), new Multiset<>(), new ArrayList<>());
        stages.put(stageId, stage);
        for (Row row : deletedRows) {
            stage.targetRows().put(row.getLong(TestSchema.ID), Optional.empty());
            stage.stagedItems().add(row, -1);
        }
        pages.forEach(page -> log.addEncodedChanges(stageId, page));
        log.appendEntry();
    }

    /** Opens a stage that deletes {@code range}, which holds {@code rows} at {@code timestamp}. Later entries correct it, and commit or drop it. */
    void appendRangeDeletion(RowRange range, long timestamp, List<Row> rows, KeyBounds primaryKeys) {
        long stageId = nextId++;
        OpenStage stage = new OpenStage(new HashMap<>(), new Multiset<>(), new ArrayList<>());
        stages.put(stageId, stage);
        rangesByStageId.put(stageId, range);
        rows.forEach(row -> stage.stagedItems().add(row, -1));
        log.appendEntry(new ControlRecord.RangeStaged(
                stageId, ITEMS_ID, range, timestamp, primaryKeys, List.of((long) rows.size())));
        if (random.nextBoolean()) {
            endStage(stageId);
        }
    }

    private void appendTransactions() {
        for (int remaining = 1 + random.nextInt(12); remaining > 0; remaining--) {
            List<RowChange> changes = new ArrayList<>();
            drawTargetRows().forEach((id, target) -> {
                Row oldRow = writeItem(id, target);
                if (oldRow != null || target.isPresent()) {
                    changes.add(new RowChange(KeyCodec.encode(id), oldRow, target.orElse(null)));
                }
            });
            log.addChanges(ITEMS_ID, changes);
            Update total = drawTotal();
            Row delta = addTotal(total);
            log.addChanges(TOTALS_ID, List.of(new RowChange(KeyCodec.encode(delta.get(0)), null, delta)));
            recordVersion();
            log.advanceTimestamp();
        }
        log.appendEntry();
    }

    private void appendChunk() {
        if (stages.size() < 2 && random.nextInt(4) == 0 || stages.isEmpty()) {
            stages.put((long) nextId++, new OpenStage(new HashMap<>(), new Multiset<>(), new ArrayList<>()));
        }
        long stageId = drawStageId();
        OpenStage stage = stages.get(stageId);
        if (rangesByStageId.containsKey(stageId)) {
            addCorrections(stageId);
            log.appendEntry();
            return;
        }
        stage.targetRows().putAll(drawTargetRows());
        addCorrections(stageId);
        List<Update> totalUpdates =
                Stream.generate(this::drawTotal).limit(random.nextInt(5)).toList();
        stage.stagedTotals().addAll(totalUpdates);
        log.addChunk(stageId, TestSchema.TOTALS, totalUpdates);
        log.appendEntry();
    }

    /** Stages the updates that bring the sum of the chunks to the difference between the target and the current rows. */
    private void addCorrections(long stageId) {
        OpenStage stage = stages.get(stageId);
        if (rangesByStageId.get(stageId) instanceof RowRange range) {
            stage.targetRows().clear();
            items.values().stream()
                    .filter(row -> range.containsRow(padItem(row)))
                    .forEach(row -> stage.targetRows().put(row.getLong(TestSchema.ID), Optional.empty()));
        }
        Multiset<Row> corrections = new Multiset<>();
        stage.stagedItems().forEach((row, diff) -> corrections.add(row, -diff));
        stage.targetRows().forEach((id, target) -> {
            Optional.ofNullable(items.get(id)).ifPresent(row -> corrections.add(padItem(row), -1));
            target.ifPresent(row -> corrections.add(row, 1));
        });
        List<Update> updates = new ArrayList<>();
        corrections.forEach((row, diff) -> updates.add(new Update(row, diff)));
        updates.forEach(update -> stage.stagedItems().add(update.row(), update.diff()));
        Collections.shuffle(updates, random);
        log.addChunk(stageId, getTable(ITEMS_ID), updates);
    }

    /** Commits or drops all open stages. */
    void endOpenStages() {
        List.copyOf(stages.keySet()).forEach(this::endStage);
    }

    private void endStage() {
        if (stages.isEmpty()) {
            log.appendEntry();
            return;
        }
        endStage(drawStageId());
    }

    private void endStage(long stageId) {
        if (random.nextInt(5) == 0) {
            log.appendEntry(new ControlRecord.StageDropped(stageId));
        } else {
            addCorrections(stageId);
            stages.get(stageId).targetRows().forEach(this::writeItem);
            stages.get(stageId).stagedTotals().forEach(this::addTotal);
            recordVersion();
            log.appendEntry(new ControlRecord.StageCommitted(stageId));
        }
        stages.remove(stageId);
    }

    /** Makes all further indexes computed ones. */
    public void useComputedKeys() {
        usesComputedKeys = true;
    }

    public boolean usesComputedKeys() {
        return usesComputedKeys;
    }

    public List<Integer> drawIndexColumns() {
        return INDEX_COLUMNS.get(random.nextInt(INDEX_COLUMNS.size()));
    }

    /** Returns expressions that have the values of {@code columns}. */
    public static List<Expression> computeKeys(List<Integer> columns) {
        return columns.stream()
                .map(TestSchema::createColumn)
                .<Expression>map(column -> new Expression.Coalesce(List.of(column), column.type()))
                .toList();
    }

    private void changeCatalog() {
        int choice = random.nextInt(10);
        if (choice < 5) {
            List<Integer> indexColumns = drawIndexColumns();
            indexes.add((usesComputedKeys
                            ? new TableDefinition.Index(
                                    nextId++,
                                    "index",
                                    List.of(),
                                    indexColumns,
                                    computeKeys(indexColumns).stream()
                                            .map(key -> new AggregateCall.Ordering(key, false, false))
                                            .toList(),
                                    null)
                            : new TableDefinition.Index(nextId++, "index", indexColumns))
                    .withPredicate(random.nextInt(4) == 0 ? INDEX_PREDICATE : null));
        } else if (choice < 8) {
            accumulations.clear();
            accumulations.add(new TableDefinition.LocalAccumulation(nextId++, accumulation));
        } else if (choice < 9 && !indexes.isEmpty()) {
            indexes.remove(random.nextInt(indexes.size()));
        } else if (stages.isEmpty()) {
            columns.add(ColumnDefinition.of("added", SqlType.INT8).withMissingValue((long) nextId++));
        }
        log.appendEntry(TestSchema.createCatalogChange(getTable(ITEMS_ID), TestSchema.TOTALS));
    }

    /** Returns a few frequently written keys, many random keys, or the deletion of all keys below a bound. */
    private Map<Long, Optional<Row>> drawTargetRows() {
        Map<Long, Optional<Row>> targets = new HashMap<>();
        int choice = random.nextInt(30);
        if (choice == 0) {
            LongStream.range(0, random.nextInt(keyCount)).forEach(id -> targets.put(id, Optional.empty()));
            return targets;
        }
        int bound = choice < 20 ? 4 : keyCount;
        for (int remaining = 1 + random.nextInt(choice < 27 ? 3 : keyCount); remaining > 0; remaining--) {
            long id = random.nextInt(bound);
            targets.put(id, random.nextInt(5) == 0 ? Optional.empty() : Optional.of(drawItem(id)));
        }
        return targets;
    }

    private Row drawItem(long id) {
        Long category = random.nextInt(10) == 0 ? null : (long) random.nextInt(CATEGORY_COUNT);
        String label = drawLabel();
        return padItem(Row.of(id, category, (long) random.nextInt(MAX_AMOUNT), label));
    }

    String drawLabel() {
        if (!isWide) {
            return "a common prefix " + "x".repeat(random.nextInt(200) == 0 ? 2000 : random.nextInt(4));
        }
        int length = random.nextInt(100) == 0 ? 70_000 : DerivedKeys.MAX_COLUMN_BYTES - 5 + random.nextInt(7);
        return "x".repeat(length) + "\u0001a\u00e9".charAt(random.nextInt(3));
    }

    private Update drawTotal() {
        return new Update(
                Row.of((long) random.nextInt(6), 1L, (long) random.nextInt(2)), random.nextBoolean() ? 1 : -1);
    }

    private Row addTotal(Update update) {
        Row delta = AdditiveRows.multiply(update.row(), update.diff(), 1);
        totals.merge(delta.getLong(0), delta, (left, right) -> AdditiveRows.add(left, right, 1));
        return delta;
    }

    private Row writeItem(long id, Optional<Row> target) {
        Row oldRow = target.isPresent() ? items.put(id, target.get()) : items.remove(id);
        return oldRow == null ? null : padItem(oldRow);
    }

    private Row padItem(Row row) {
        Object[] values = Arrays.copyOf(row.getValues(), columns.size());
        IntStream.range(row.getWidth(), values.length)
                .forEach(index -> values[index] = columns.get(index).missingValue());
        return Row.of(values);
    }

    private long drawStageId() {
        return List.copyOf(stages.keySet()).get(random.nextInt(stages.size()));
    }

    private void recordVersion() {
        versions.put(
                log.getNextTimestamp(),
                Map.of(ITEMS_ID, List.copyOf(items.values()), TOTALS_ID, List.copyOf(totals.values())));
    }
}
