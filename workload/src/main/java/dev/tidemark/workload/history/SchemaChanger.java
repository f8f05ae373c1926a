package dev.tidemark.workload.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistorySchema.Relation;
import dev.tidemark.workload.history.Operation.Kind;
import java.sql.SQLException;
import java.time.Duration;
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
            Change.ofIndex("INDEX", "history_index_2", "history_flags (weight, account_id)"));

    /** The constraints hold at some times and not at others, so that their creation races with their violation. */
    static final List<Change> TABLE_CHANGES = List.of(
            Change.ofTable("ADD COLUMN extra bigint NOT NULL DEFAULT 7", "DROP COLUMN extra"),
            Change.ofTable("ADD COLUMN remark text", "DROP COLUMN remark"),
            Change.ofTable("RENAME COLUMN gate TO door", "RENAME COLUMN door TO gate"),
            Change.ofTable(
                    "ADD CONSTRAINT history_capacity CHECK (quantity < 480)", "DROP CONSTRAINT history_capacity"),
            Change.ofTable("ALTER COLUMN carrier SET NOT NULL", "ALTER COLUMN carrier DROP NOT NULL"),
            Change.ofIndex("UNIQUE INDEX", "history_docks_carrier", "history_docks (carrier)"));

    private final HistorySession session;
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
    }

    SchemaChanger(HistorySession session, RandomGenerator random, BooleanSupplier running) {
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

    private void toggleChange(Change change) throws SQLException {
        String statement = appliedChanges.contains(change) ? change.revertStatement : change.applyStatement;
        if (session.sendOperation(Operation.of(Kind.DDL, PlannedTransaction.Type.DEPENDENT, List.of(Sql.of(statement))))
                && !appliedChanges.add(change)) {
            appliedChanges.remove(change);
        }
    }
}
