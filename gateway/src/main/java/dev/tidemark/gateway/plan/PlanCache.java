package dev.tidemark.gateway.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.parser.StatementParser;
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
import java.util.function.ToIntFunction;

/** Caches parse trees by text, and plans by text, parameter types and catalog version. Any thread may call it. */
public final class PlanCache {
    /** The size of a plan, and again of a parse tree, for each character of its text. */
    private static final int BYTES_PER_CHARACTER = 50;

    private static final int MAX_CACHED_TEXT_LENGTH = 64 << 10;
    private static final int ENTRY_OVERHEAD_LENGTH = 64;

    private final Planner planner;
    private final Cache<String, List<ParsedStatement>> parseTrees;
    private final Cache<Key, CompiledStatement> plans;

    private record Key(String text, List<SqlType> parameterTypes, long catalogVersion) {}

    public PlanCache(Planner planner, long maxBytes, MeterRegistry meters) {
        this.planner = planner;
        parseTrees = createCache(maxBytes / 2, String::length);
        plans = createCache(maxBytes / 2, key -> key.text().length());
        CaffeineCacheMetrics.monitor(meters, plans, "tidemark.gateway.plans");
    }

    private static <K, V> Cache<K, V> createCache(long maxBytes, ToIntFunction<K> textLength) {
        return Caffeine.newBuilder()
                .maximumWeight(maxBytes / BYTES_PER_CHARACTER)
                .<K, V>weigher((key, _) -> textLength.applyAsInt(key) + ENTRY_OVERHEAD_LENGTH)
                .executor(Runnable::run)
                .recordStats()
                .build();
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

    private CompiledStatement compilePlan(Key key, ParsedStatement parsed, Catalog catalog) {
        CompiledStatement compiled =
                CompiledStatement.compile(parsed, planner.plan(parsed, catalog, key.parameterTypes()), catalog);
        if (key.text().length() <= MAX_CACHED_TEXT_LENGTH && isCacheable(parsed)) {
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
