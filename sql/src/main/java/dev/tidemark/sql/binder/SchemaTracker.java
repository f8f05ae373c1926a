package dev.tidemark.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.RelationResolver;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Records which names and lists of columns of the catalog become constants of one statement's plan. */
public final class SchemaTracker implements RelationResolver {
    private final Catalog catalog;
    private final Set<Integer> wholeRowTableIds = new TreeSet<>();
    private final Set<Integer> regclassIds = new TreeSet<>();
    private final Set<Integer> primaryKeyTableIds = new TreeSet<>();
    /** The fields of each table in a FROM clause whose columns no enclosing subquery has fixed yet, with the table's id. */
    private final List<Map.Entry<List<Scope.Field>, Integer>> openTables = new ArrayList<>();

    /** The syntax that selects columns without naming them: stars, natural joins and lists of aliases. */
    private final Set<Object> implicitColumnNodes = Sets.newIdentityHashSet();

    private final Set<Integer> typeIds = new TreeSet<>();

    private boolean readsTypes;
    private boolean usesRevisedFunction;
    private boolean hasGroupingSets;
    private int castCount;
    private boolean looksUpNames;

    SchemaTracker(Catalog catalog) {
        this.catalog = catalog;
    }

    @Override
    public Catalog getCatalog(boolean isLiteral) {
        castCount++;
        looksUpNames |= !isLiteral;
        return catalog;
    }

    @Override
    public Catalog getTypeCatalog() {
        readsTypes = true;
        return catalog;
    }

    @Override
    public Expression getStatementStart() {
        return catalog.selectStatementStart();
    }

    /** Returns the definition that the statement names by {@code reference}. */
    TypeDefinition resolveType(SqlType reference) {
        TypeDefinition definition = UserTypes.getDefinition(getTypeCatalog(), reference);
        typeIds.add(definition.id());
        return definition;
    }

    /** Reports a call of a function that cluster version 6 has replaced, and returns whether it gets the new one. */
    boolean selectsRevisedFunction() {
        usesRevisedFunction = true;
        return catalog.hasReached(ClusterVersion.V0_6);
    }

    void noteGroupingSets() {
        hasGroupingSets = true;
    }

    public boolean hasGroupingSets() {
        return hasGroupingSets;
    }

    /** Returns whether release 0.5.0 may give the text of the statement other results. */
    public boolean usesRevisedSql() {
        return usesRevisedFunction || hasGroupingSets;
    }

    @Override
    public void noteLiteral(long oid) {
        if (oid >= SystemTables.FIRST_USER_ID) {
            regclassIds.add((int) oid);
        }
    }

    /** Returns whether the statement has a cast to {@code regclass}, or uses the types of the catalog. */
    boolean readsNames() {
        return castCount > 0 || readsTypes;
    }

    /** Returns the number of casts to {@code regclass} so far. */
    int getCastCount() {
        return castCount;
    }

    /** Returns whether the statement has a cast to {@code regclass} of anything but a literal. */
    public boolean looksUpNames() {
        return looksUpNames;
    }

    public SchemaReferences getReferences() {
        return new SchemaReferences(wholeRowTableIds, regclassIds, primaryKeyTableIds, typeIds);
    }

    void noteImplicitColumns(Object node) {
        implicitColumnNodes.add(node);
    }

    /** Returns whether the text of {@code query} can give other rows, with the same result columns, once a table has gained or lost a column. */
    public boolean dependsOnColumnLists(QueryNode query) {
        long resultStarCount = query.body() instanceof QueryNode.Select select && !select.distinct()
                ? select.items().stream().filter(implicitColumnNodes::contains).count()
                : 0;
        return implicitColumnNodes.size() > resultStarCount;
    }

    public boolean hasImplicitColumns() {
        return !implicitColumnNodes.isEmpty();
    }

    void notePrimaryKey(int tableId) {
        primaryKeyTableIds.add(tableId);
    }

    void noteTable(int tableId, List<Scope.Field> fields) {
        openTables.add(Map.entry(fields, tableId));
    }

    /** Records that {@code fields} are the result of a subquery, whose whole row has the same columns for good. */
    void noteSubquery(List<Scope.Field> fields) {
        openTables.removeIf(table -> hasSameColumns(table.getKey(), fields));
    }

    void noteWholeRow(List<Scope.Field> fields) {
        openTables.stream()
                .filter(table -> hasSameColumns(table.getKey(), fields))
                .forEach(table -> wholeRowTableIds.add(table.getValue()));
    }

    private static boolean hasSameColumns(List<Scope.Field> left, List<Scope.Field> right) {
        return left.size() == right.size()
                && Lists.transform(left, Scope.Field::column).equals(Lists.transform(right, Scope.Field::column));
    }
}
