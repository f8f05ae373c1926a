package dev.tidemark.gateway.session;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.parser.LiteralNormalizer;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement of one session. It is planned again whenever the catalog changes, but keeps its parameter and result types. */
final class PreparedStatement {
    private static final int OVERHEAD_BYTES = 256;

    private final PlanCache planCache;
    private final String text;
    private final String zoneName;
    private final List<SqlType> parameterTypes;
    private final int[] declaredOids;
    private final @Nullable Row literalValues;
    private final long planBytes;
    private @Nullable Long expansionBytes;
    private @Nullable HashCode textHash;
    private @Nullable List<Integer> inferredOids;
    private boolean executed;
    private boolean started;
    private CompiledStatement compiled;

    /** Null until the client has been told the columns, or has relied on them. */
    private @Nullable List<ResultColumn> pinnedColumns;

    private boolean isDescribedAsPlaceholder;

    /** {@code literalValues} is present if {@code compiled} is the plan of {@code text} with its literals as parameters. */
    PreparedStatement(
            PlanCache planCache,
            String text,
            long planBytes,
            CompiledStatement compiled,
            int[] declaredOids,
            @Nullable Row literalValues,
            String zoneName) {
        this.zoneName = zoneName;
        this.planCache = planCache;
        this.text = text;
        this.planBytes = planBytes;
        this.compiled = compiled;
        this.parameterTypes = literalValues == null ? compiled.planned().parameterTypes() : List.of();
        this.declaredOids = declaredOids;
        this.literalValues = literalValues;
    }

    /** Returns the text for system views. That of an administrative statement may hold a password. */
    String getVisibleText() {
        return compiled.getAction() instanceof Action.Ddl ddl && ddl.plan().administrative()
                ? compiled.parsed().commandTag()
                : text;
    }

    /** Returns a text that executions with other values share. */
    String getNormalizedText() {
        return switch (compiled.getKind()) {
            case SESSION -> compiled.parsed().commandTag();
            case DDL -> getVisibleText();
            case QUERY, SUBSCRIBE, BLIND_WRITE, READ_DEPENDENT_WRITE ->
                compiled.parsed().text();
        };
    }

    HashCode getTextHash() {
        if (textHash == null) {
            textHash = StatementDigests.hashText(text);
        }
        return textHash;
    }

    /** Returns whether the client gave the type of a parameter, as opposed to leaving it to the planner. */
    boolean isDeclared(int parameterIndex) {
        return parameterIndex < declaredOids.length && StatementPreparer.isDeclared(declaredOids[parameterIndex]);
    }

    /** Returns the OIDs of all parameters, or none if the planner has inferred no type other than text. */
    List<Integer> listInferredOids() {
        if (inferredOids == null) {
            boolean needsNoInference = IntStream.range(0, parameterTypes.size())
                    .allMatch(index ->
                            isDeclared(index) || parameterTypes.get(index).equals(SqlType.TEXT));
            inferredOids = needsNoInference ? List.of() : Lists.transform(parameterTypes, SqlType::getOid);
        }
        return inferredOids;
    }

    long getRetainedBytes() {
        return OVERHEAD_BYTES + planBytes;
    }

    /** Returns the bytes that views and {@code *} add to the plan, beyond {@link #getRetainedBytes}, unless another statement counts them. */
    long getExpansionBytes() {
        if (expansionBytes == null) {
            expansionBytes = Math.max(0, planCache.takeUnchargedBytes(compiled) - planBytes);
        }
        return expansionBytes;
    }

    /** Returns the bytes that one more queued execution keeps alive. Executions share the plan, so only the first counts it. */
    long takeUnsharedBytes() {
        long bytes = executed ? 0 : getRetainedBytes();
        executed = true;
        return bytes;
    }

    /** Returns whether a portal of this statement has started, whose result may tell the client the columns. */
    boolean hasStarted() {
        return started;
    }

    void markStarted() {
        started = true;
    }

    List<SqlType> getParameterTypes() {
        return parameterTypes;
    }

    /** Returns the declared OIDs, which may be aliases of our types, and the inferred ones for the rest. */
    int[] getParameterOids() {
        return IntStream.range(0, parameterTypes.size())
                .map(index -> isDeclared(index)
                        ? declaredOids[index]
                        : parameterTypes.get(index).getOid())
                .toArray();
    }

    @Nullable
    Row getLiteralValues() {
        return literalValues;
    }

    /** Returns {@code settings} with the zone in which an execution reads the statement's literals. */
    Map<String, String> addLiteralZone(Map<String, String> settings) {
        if (zoneName.equals(settings.get(Intrinsics.TIME_ZONE_SETTING))) {
            return settings;
        }
        Map<String, String> extended = new TreeMap<>(settings);
        extended.put(Intrinsics.LITERAL_ZONE_SETTING, zoneName);
        return extended;
    }

    CompiledStatement getLastPlan() {
        return compiled;
    }

    CompiledStatement getPlan(Catalog catalog) {
        if (compiled.catalogVersion() == catalog.version() || compiled.getKind() == StatementKind.SESSION) {
            return compiled;
        }
        CompiledStatement replanned = literalValues != null
                ? replanNormalized(catalog)
                : planCache.getPlan(compiled.parsed(), parameterTypes, catalog);
        if (pinnedColumns != null
                && !ResultColumn.areCompatible(
                        pinnedColumns, replanned.planned().columns())) {
            throw MessageWriter.RESULT_TYPE_CHANGED.toException();
        }
        if (isDescribedAsPlaceholder && replanned.planned().columns() != null) {
            throw MessageWriter.RESULT_TYPE_CHANGED.toException();
        }
        compiled = replanned;
        return replanned;
    }

    CompiledStatement getVariant(CompiledStatement plan, Map<Probe, Long> probeResults, Catalog catalog) {
        return planCache.getVariant(plan, probeResults, catalog);
    }

    /** Keeps the converted literals while their types stay the same, and otherwise reads them from the text from then on. */
    private CompiledStatement replanNormalized(Catalog catalog) {
        List<SqlType> literalTypes = compiled.planned().parameterTypes();
        if (!literalTypes.isEmpty()
                && LiteralNormalizer.normalize(text) instanceof LiteralNormalizer.Normalized normalized) {
            try {
                CompiledStatement replanned =
                        planCache.getPlan(normalized.text(), normalized.parameterTypes(), catalog);
                if (replanned.planned().parameterTypes().equals(literalTypes)
                        && hasCurrentLabels(normalized, literalTypes, catalog)) {
                    return replanned;
                }
            } catch (SqlException _) {
                // Planning the original text gives the error with the right position.
            }
        }
        return planCache.getPlan(text, List.of(), catalog);
    }

    /** A label may belong to DDL that was rolled back. */
    private boolean hasCurrentLabels(LiteralNormalizer.Normalized normalized, List<SqlType> types, Catalog catalog) {
        return IntStream.range(0, types.size())
                .filter(index -> types.get(index).userType() != null)
                .allMatch(index -> ValueFormats.parseText(
                                normalized.parameterTexts().get(index),
                                UserTypes.toInputType(catalog, types.get(index)),
                                ZoneOffset.UTC)
                        .equals(Objects.requireNonNull(literalValues).get(index)));
    }

    /** Returns whether the client has yet to learn result columns that depend on the catalog. */
    boolean hasUnpinnedColumns() {
        return pinnedColumns == null
                && compiled.planned().columns() != null
                && compiled.planned().dependsOnCatalog();
    }

    /** Records a Describe. That of a placeholder reports no result columns, so a later plan must have none. */
    void markDescribed() {
        isDescribedAsPlaceholder = UnplannableWrites.isPlaceholder(compiled);
    }

    /** Returns the result columns, and makes any later plan with other columns an error. */
    @Nullable
    List<ResultColumn> pinColumns() {
        pinnedColumns = compiled.planned().columns();
        return pinnedColumns;
    }
}
