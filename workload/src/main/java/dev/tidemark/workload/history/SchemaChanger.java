package dev.tidemark.workload.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistorySchema.Relation;
import dev.tidemark.workload.history.Operation.Kind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Sends DDL that is recorded and replayed like any other write. Confined to one thread. */
final class SchemaChanger {
    private static final String ALTER_DOCKS = "ALTER TABLE history_docks ";
    private static final int READS_PER_VIEW = 10;

    private static final List<Change> INDEX_CHANGES = List.of(
            Change.ofIndex("INDEX", "history_index_0", "history_accounts (balance)"),
            Change.ofIndex("INDEX", "history_index_1", "history_accounts (note)"),
            Change.ofIndex("INDEX", "history_index_4", "history_bulk (age)"),
            Change.ofIndex("INDEX", "history_index_2", "history_flags (weight, account_id)"));

    static final Change CAPACITY_CHECK = Change.ofTable(
            "ADD CONSTRAINT history_capacity CHECK (quantity < 480)", "DROP CONSTRAINT history_capacity");
    static final Change CARRIER_NOT_NULL =
            Change.ofTable("ALTER COLUMN carrier SET NOT NULL", "ALTER COLUMN carrier DROP NOT NULL");
    static final Change UNIQUE_CARRIER =
            Change.ofIndex("UNIQUE INDEX", "history_docks_carrier", "history_docks (carrier)");
    static final Change BATCH_LABEL = new Change(
            "ALTER TABLE history_batches ADD COLUMN label bigint NOT NULL DEFAULT 7",
            "ALTER TABLE history_batches DROP COLUMN label");
    private static final Change BATCH_INDEX =
            Change.ofIndex("INDEX", "history_index_3", "history_batches (amount, id)");

    /** The constraints hold at some times and not at others, so that their creation races with their violation. */
    static final List<Change> TABLE_CHANGES = List.of(
            Change.ofTable("ADD COLUMN extra bigint NOT NULL DEFAULT 7", "DROP COLUMN extra"),
            Change.ofTable("ADD COLUMN remark text", "DROP COLUMN remark"),
            Change.ofTable("RENAME COLUMN gate TO door", "RENAME COLUMN door TO gate"),
            CAPACITY_CHECK,
            CARRIER_NOT_NULL,
            UNIQUE_CARRIER);

    private final HistorySession session;
    private final HistoryOptions options;
    private final RandomGenerator random;
    private final BooleanSupplier running;
    private final Set<Change> appliedChanges = new HashSet<>();

    /** A DDL statement and its inverse. */
    record Change(String applyStatement, String revertStatement) {
        static Change ofIndex(String indexType, String name, String columns) {
            return new Change("CREATE " + indexType + " " + name + " ON " + columns, "DROP INDEX " + name);
        }

        static Change ofTable(String applyAction, String revertAction) {
            return new Change(ALTER_DOCKS + applyAction, ALTER_DOCKS + revertAction);
        }

        Change invertChange() {
            return new Change(revertStatement, applyStatement);
        }
    }

    SchemaChanger(HistorySession session, HistoryOptions options, RandomGenerator random, BooleanSupplier running) {
        this.options = options;
        this.session = session;
        this.random = random;
        this.running = running;
    }

    /** Creates a view, creates or drops an index, reads the view while it is built, and drops it, repeatedly. */
    void buildViews() throws SQLException {
        while (running.getAsBoolean()) {
            Relation view = HistorySchema.TRANSIENT_VIEWS.get(random.nextInt(HistorySchema.TRANSIENT_VIEWS.size()));
            Change change = new Change(
                    view.formatCreateView(HistorySchema.MATERIALIZED_VIEW),
                    "DROP " + HistorySchema.MATERIALIZED_VIEW + " " + view.name());
            toggleChange(change);
            toggleChange(INDEX_CHANGES.get(random.nextInt(INDEX_CHANGES.size())));
            for (int count = 0; appliedChanges.contains(change) && running.getAsBoolean(); count++) {
                if (count < READS_PER_VIEW) {
                    session.sendOperation(Operation.of(
                            Kind.READ_NEW_VIEW, PlannedTransaction.Type.READ_ONLY, List.of(view.createFullScan())));
                } else {
                    toggleChange(change);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(400)));
            }
        }
    }

    /** Changes the columns and constraints of {@code history_docks}, repeatedly. */
    void alterTable() throws SQLException {
        while (running.getAsBoolean()) {
            toggleChange(TABLE_CHANGES.get(random.nextInt(TABLE_CHANGES.size())));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(2000)));
        }
    }

    /** Changes the columns and indexes of {@code history_batches}, seldom enough for most of its transactions to commit. */
    void alterBatches() throws SQLException {
        while (running.getAsBoolean()) {
            if (random.nextInt(6) == 0) {
                toggleChange(random.nextInt(4) == 0 ? BATCH_INDEX : BATCH_LABEL);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
        }
    }

    private void toggleChange(Change change) throws SQLException {
        String statement = appliedChanges.contains(change) ? change.revertStatement : change.applyStatement;
        List<PlannedTransaction> transactions = new ArrayList<>();
        if (options.hasFeature(Feature.DDL_IN_TRANSACTION) && random.nextInt(3) == 0) {
            transactions.add(PlannedTransaction.of(
                    PlannedTransaction.Type.BLIND,
                    StatementShape.drawStatement(StatementShapes.WRITES_BEFORE_DDL, random)));
        }
        transactions.add(PlannedTransaction.of(PlannedTransaction.Type.DEPENDENT, Sql.of(statement)));
        if (session.sendUntilAnswered(new Operation(Kind.DDL, transactions), running) && !appliedChanges.add(change)) {
            appliedChanges.remove(change);
        }
    }
}
