package dev.tidemark.commit.change;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a large UPDATE or DELETE knows about its rows when it starts staging. It only guides scheduling, so it may miss an overlap.
 *
 * @param statementHash a hash of the plan and the parameters
 * @param selection the condition of the changed rows, if it depends on nothing but the row
 * @param sampledRows some of the first rows that the statement replaces or deletes
 */
public record WriteFootprint(
        long catalogVersion, long statementHash, @Nullable Expression selection, List<Row> sampledRows) {
    /** The limit on the sampled rows, and again on the selection. */
    public static final int MAX_PART_BYTES = 4 << 10;

    private static final Codec<WriteFootprint> CODEC = Codec.of(WriteFootprint.class);
    private static final Codec<Expression> EXPRESSION_CODEC = Codec.of(Expression.class);

    public static WriteFootprint create(
            ExecutablePlan plan, StatementContext context, long catalogVersion, List<Row> sampledRows) {
        long statementHash = Hashing.murmur3_128()
                .newHasher()
                .putBytes(plan.getEncoded().getArray())
                .putBytes(context.parameters().getEncoded())
                .hash()
                .asLong();
        return new WriteFootprint(catalogVersion, statementHash, findSelection(plan, context), sampledRows);
    }

    public static WriteFootprint decode(Bytes encoded) {
        return CODEC.decode(encoded.getArray());
    }

    public Bytes encode() {
        return Bytes.wrap(CODEC.encode(this));
    }

    /** Returns whether {@code other}, a write of the same table, changes so many of the same rows that a catch-up would cost more than a scan. */
    public boolean overlaps(WriteFootprint other) {
        return catalogVersion == other.catalogVersion
                && (isSameStatement(other) || selectsMostOf(other.sampledRows) || other.selectsMostOf(sampledRows));
    }

    /** Returns whether {@code other} has the same plan and parameters, and so about as much work. */
    public boolean isSameStatement(WriteFootprint other) {
        return statementHash == other.statementHash;
    }

    private boolean selectsMostOf(List<Row> rows) {
        return selection != null
                && !rows.isEmpty()
                && 2
                                * rows.stream()
                                        .filter(RowSelector.compile(KeyCondition.ALL, selection)::matches)
                                        .count()
                        >= rows.size();
    }

    private static @Nullable Expression findSelection(ExecutablePlan plan, StatementContext context) {
        Plan source = plan.getPlan().source();
        while (source instanceof Plan.Project project) {
            source = project.input();
        }
        if (!(source instanceof Plan.Scan scan)
                || scan.tableId()
                        != Objects.requireNonNull(plan.getTargetTable()).id()) {
            return null;
        }
        Expression selection =
                ConstantFolder.bindContext(Objects.requireNonNullElse(scan.filter(), Expressions.TRUE), context);
        return EXPRESSION_CODEC.encode(selection).length <= MAX_PART_BYTES ? selection : null;
    }
}
