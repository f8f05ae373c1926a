package dev.tidemark.sql.plan;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The plan of a statement that reads or writes rows. */
public sealed interface StatementPlan {
    Plan source();

    /** {@code newSource} must have the same column types. */
    default StatementPlan withSource(Plan newSource) {
        return switch (this) {
            case Query query -> new Query(newSource, query.order, query.outputWidth);
            case Write write ->
                new Write(
                        newSource,
                        write.tableId,
                        write.returningTypes,
                        write.order,
                        write.truncatedTableIds,
                        write.timing,
                        write.parts);
        };
    }

    /** Returns the sort keys of the result rows. */
    List<SortKey> order();

    /** Returns the number of columns of a result row that the client receives. */
    int outputWidth();

    /** Returns the rows of {@code source} in {@code order}, cut to the first {@code outputWidth} columns. */
    @Tag(0x44326853)
    record Query(Plan source, List<SortKey> order, int outputWidth) implements StatementPlan {}

    /**
     * Changes the table {@code tableId}. Each row of {@code source} counts once toward the row count and has three nullable
     * record columns: the complete old row, the complete new row and the RETURNING row. An old row appears at most once.
     *
     * <p>The plan applies defaults and raises NOT NULL and CHECK violations. The commit path enforces primary keys,
     * unique constraints and foreign keys.
     *
     * @param returningTypes the column types of the RETURNING row; empty without that clause
     * @param order the order of the RETURNING rows, by further columns of theirs that the client does not receive. If it is
     *     empty, they have the order in which {@code source} yields them.
     * @param truncatedTableIds the tables that its TRUNCATE empties, whose foreign keys need no enforcement
     * @param timing present for SET CONSTRAINTS, which writes no rows
     * @param parts the writes of its WITH clause. If there are any, {@code source} is a union of one input for each, and of the main
     *     statement. A fourth column then holds the index of the part, and only the rows without one count or return anything.
     */
    @Tag(0xCC7B3C27)
    record Write(
            Plan source,
            int tableId,
            List<SqlType> returningTypes,
            List<SortKey> order,
            @Since(ClusterVersion.V0_5) List<Integer> truncatedTableIds,
            @Since(ClusterVersion.V0_5) @Nullable ConstraintTiming timing,
            @Since(ClusterVersion.V0_5) List<Part> parts)
            implements StatementPlan {
        public static final int OLD_ROW = 0;
        public static final int NEW_ROW = 1;
        public static final int RETURNING_ROW = 2;
        public static final int PART_INDEX = 3;

        public Write {
            truncatedTableIds = Objects.requireNonNullElse(truncatedTableIds, List.of());
            parts = Objects.requireNonNullElse(parts, List.of());
        }

        public Write(Plan source, int tableId, List<SqlType> returningTypes, List<SortKey> order) {
            this(source, tableId, returningTypes, order, List.of(), null, List.of());
        }

        public Write(Plan source, int tableId, List<SqlType> returningTypes) {
            this(source, tableId, returningTypes, List.of());
        }

        @Override
        public int outputWidth() {
            return returningTypes.size();
        }
    }

    /** A write in a WITH clause. {@code returnedTableId} is that of the table of its RETURNING rows, or 0 if no other part scans them. */
    record Part(int tableId, int returnedTableId, List<SqlType> returnedTypes) {
        public boolean isScanned() {
            return returnedTableId != 0;
        }
    }
}
