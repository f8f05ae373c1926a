package dev.tidemark.gateway.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.statement.Planner;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.cache.CaffeineCacheMetrics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongBiFunction;

/** Caches parse trees by text, and plans by text, parameter types and catalog version. Any thread may call it. */
public final class PlanCache {
    /** The size of a parse tree, and the minimum size of a plan, for each character of its text. */
    private static final int BYTES_PER_CHARACTER = 50;

    private static final int MAX_CACHED_TEXT_LENGTH = 64 << 10;
    /** A statement that is not cached is planned again in each execution, beside the memory that its session has reserved. */
    private static final int MAX_REPLANNED_TEXT_LENGTH = 256 << 10;

    private static final int ENTRY_OVERHEAD_LENGTH = 64;

    private static final int MIN_CHARGED_PLAN_BYTES = 16 << 10;

    private final Planner planner;
    private final Cache<String, List<ParsedStatement>> parseTrees;
    private final Cache<Key, CompiledStatement> plans;

    /** Weak keys are compared by identity. */
    private final Cache<CompiledStatement, Boolean> chargedPlans =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final AtomicLong latestCatalogVersion = new AtomicLong();

    private record Key(String text, List<SqlType> parameterTypes, long catalogVersion, Map<Probe, Long> probeResults) {
        Key(String text, List<SqlType> parameterTypes, long catalogVersion) {
            this(text, parameterTypes, catalogVersion, Map.of());
        }
    }

    public PlanCache(Planner planner, long maxBytes, MeterRegistry meters) {
        this.planner = planner;
        parseTrees = createCache(maxBytes / 2, (text, _) -> estimateTextBytes(text));
        plans = createCache(maxBytes / 2, (_, plan) -> estimateEntryBytes(plan));
        CaffeineCacheMetrics.monitor(meters, plans, "tidemark.gateway.plans");
    }

    static long estimateEntryBytes(CompiledStatement plan) {
        return Math.max(estimateTextBytes(plan.parsed().text()), plan.estimateHeapBytes())
                + plan.executables().stream()
                        .mapToLong(ExecutablePlan::getDefinitionBytes)
                        .sum();
    }

    private static long estimateTextBytes(String text) {
        return (long) BYTES_PER_CHARACTER * (text.length() + ENTRY_OVERHEAD_LENGTH);
    }

    private static <K, V> Cache<K, V> createCache(long maxBytes, ToLongBiFunction<K, V> entryBytes) {
        return Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .<K, V>weigher((key, value) -> Ints.saturatedCast(entryBytes.applyAsLong(key, value)))
                .executor(Runnable::run)
                .recordStats()
                .build();
    }

    /** Returns the size of a large {@code plan} to the first caller and 0 to later ones, because their prepared statements share it. */
    public long takeUnchargedBytes(CompiledStatement plan) {
        long byteCount = plan.estimateHeapBytes();
        return byteCount >= MIN_CHARGED_PLAN_BYTES && chargedPlans.asMap().putIfAbsent(plan, true) == null
                ? byteCount
                : 0;
    }

    public Planner getPlanner() {
        return planner;
    }

    public List<ParsedStatement> parseStatements(String text) {
        List<ParsedStatement> statements = parseTrees.getIfPresent(text);
        if (statements == null) {
            statements = StatementParser.parse(text);
            if (text.length() <= MAX_CACHED_TEXT_LENGTH && statements.stream().allMatch(PlanCache::isCacheable)) {
                parseTrees.put(text, statements);
            }
        }
        return statements;
    }

    /** Returns the plan of {@code text}, which is one statement, without parsing it if the plan is cached. */
    public CompiledStatement getPlan(String text, List<SqlType> declaredTypes, Catalog catalog) {
        Key key = new Key(text, declaredTypes, catalog.version());
        CompiledStatement cached = plans.getIfPresent(key);
        return cached != null ? cached : compilePlan(key, parseStatements(text).getFirst(), catalog);
    }

    public CompiledStatement getPlan(ParsedStatement parsed, List<SqlType> declaredTypes, Catalog catalog) {
        if (parsed.node() instanceof SessionCommand command) {
            // These have no plan to share, and each SET of a request id has a new text.
            return new CompiledStatement(
                    parsed,
                    declaredTypes,
                    planCommand(command, declaredTypes),
                    catalog.version(),
                    List.of(),
                    List.of(),
                    null,
                    Map.of());
        }
        Key key = new Key(parsed.text(), declaredTypes, catalog.version());
        CompiledStatement cached = plans.getIfPresent(key);
        return cached != null ? cached : compilePlan(key, parsed, catalog);
    }

    /**
     * Returns the plan of the statement of {@code plan} for {@code probeResults}. {@code catalog} is that of {@code plan},
     * which is also the result if the statement is too long or exceeds a limit with these results.
     */
    public CompiledStatement getVariant(CompiledStatement plan, Map<Probe, Long> probeResults, Catalog catalog) {
        if (probeResults.isEmpty() || plan.parsed().text().length() > MAX_REPLANNED_TEXT_LENGTH) {
            return plan;
        }
        Key key = new Key(plan.parsed().text(), plan.declaredTypes(), catalog.version(), probeResults);
        try {
            return plans.getIfPresent(key) instanceof CompiledStatement cached
                    ? cached
                    : compilePlan(key, plan.parsed(), catalog);
        } catch (SqlException e) {
            if (e.getState() != SqlState.STATEMENT_TOO_COMPLEX) {
                throw e;
            }
            return plan;
        }
    }

    private CompiledStatement compilePlan(Key key, ParsedStatement parsed, Catalog catalog) {
        // The plan of a private catalog retains all of its definitions, which it shares only until the next change.
        if (latestCatalogVersion.getAndAccumulate(catalog.version(), Math::max) < catalog.version()) {
            plans.invalidateAll();
        }
        CompiledStatement compiled = CompiledStatement.compile(
                parsed,
                key.parameterTypes(),
                planner.plan(parsed, catalog, key.parameterTypes(), key.probeResults()),
                catalog);
        // The plan of a subscription retains its whole catalog.
        if (key.text().length() <= MAX_CACHED_TEXT_LENGTH
                && isCacheable(parsed)
                && parsed.kind() != StatementKind.SUBSCRIBE) {
            plans.put(key, compiled);
        }
        return compiled;
    }

    private static PlannedStatement planCommand(SessionCommand command, List<SqlType> declaredTypes) {
        List<ResultColumn> columns = null;
        if (command instanceof SessionCommand.Show(String key)) {
            Setting setting = Setting.findSetting(key);
            List<String> names = key.equals("all")
                    ? List.of("name", "setting")
                    : List.of(setting == null ? key : setting.getDisplayName());
            columns = names.stream()
                    .map(name -> new ResultColumn(name, SqlType.TEXT))
                    .toList();
        }
        return new PlannedStatement(new Action.Session(command), declaredTypes, columns);
    }

    /** DDL is rarely repeated and may hold a password. */
    private static boolean isCacheable(ParsedStatement parsed) {
        return parsed.kind() != StatementKind.DDL;
    }
}
