package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Parameter;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.TypeCategory;
import dev.tidemark.sql.logical.Decorrelator;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The state that all parts of one statement share while it is bound. One thread uses it. */
public final class BindContext {
    private final Catalog catalog;
    private final SystemCatalog systemCatalog;
    private final PlanningContext planning = new PlanningContext();
    private final Decorrelator decorrelator = new Decorrelator(planning);
    private final Functions functions;
    private final List<SqlType> declaredTypes;
    private final List<SqlType> parameterTypes;
    private final Set<Integer> dependencyIds = new TreeSet<>();

    private final List<Relation.Scan> namedScans = new ArrayList<>();
    private final BitSet referencedColumnIds = new BitSet();
    private final BitSet starColumnIds = new BitSet();
    private final LockedQueries lockedQueries;

    private final SchemaTracker schemaTracker;
    private final ImplicitReferences implicitReferences = new ImplicitReferences();

    private final VolatileCalls volatileCalls;
    private final SessionCalls sessionCalls = new SessionCalls();
    private final Map<Integer, Set<Privilege>> privileges = new TreeMap<>();
    private final WriteParts writeParts = new WriteParts(this);
    private final ProtectedViews protectedViews = new ProtectedViews();
    private final RowOrders rowOrders = new RowOrders(planning);

    /** The elements of {@code parameterTypes} that are unknown are inferred from their uses. */
    public BindContext(Catalog catalog, SystemCatalog systemCatalog, List<SqlType> parameterTypes) {
        this.catalog = catalog;
        this.systemCatalog = systemCatalog;
        this.declaredTypes = parameterTypes;
        this.lockedQueries = new LockedQueries(parameterTypes.size());
        this.parameterTypes = new ArrayList<>(parameterTypes);
        Collections.replaceAll(this.parameterTypes, ParsedStatement.STRING_LITERAL_TYPE, SqlType.UNKNOWN);
        this.volatileCalls = new VolatileCalls(catalog.selectStatementStart());
        this.schemaTracker = new SchemaTracker(catalog);
        this.functions = new Functions(schemaTracker, this::assignParameterType);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public WriteParts getWriteParts() {
        return writeParts;
    }

    public ProtectedViews getProtectedViews() {
        return protectedViews;
    }

    public PlanningContext getPlanning() {
        return planning;
    }

    /** A parameter whose uses do not determine its type is text. */
    public List<SqlType> getParameterTypes() {
        return parameterTypes.stream()
                .map(type -> type.equals(SqlType.UNKNOWN) ? SqlType.TEXT : type)
                .toList();
    }

    /** Returns the ids of the tables and views that the statement has named so far. */
    public Set<Integer> getDependencyIds() {
        return dependencyIds;
    }

    /** Returns the positions of the table columns that the statement has named so far, for each of {@link #getDependencyIds}. */
    public Map<Integer, Set<Integer>> getNamedColumns() {
        return getNamedColumns(true);
    }

    /** Returns {@link #getNamedColumns()}, with a position for the column list of each table that the statement uses by position. */
    public Map<Integer, Set<Integer>> collectColumnDependencies() {
        Map<Integer, Set<Integer>> namedColumns = getNamedColumns();
        namedColumns.forEach((id, positions) -> {
            if (catalog.tables().get(id) instanceof TableDefinition table
                    && implicitReferences.dependsOnColumnList(catalog, table)) {
                positions.add(RetiredNames.INITIAL_COLUMN_LIST_POSITION);
            }
        });
        return namedColumns;
    }

    /** As {@link #getNamedColumns()}. A column that only a star stands for counts if {@code includesStars}. */
    public Map<Integer, Set<Integer>> getNamedColumns(boolean includesStars) {
        IntPredicate isNamed = id -> referencedColumnIds.get(id) || (includesStars && starColumnIds.get(id));
        Map<Integer, Set<Integer>> positionsByRelation = new TreeMap<>();
        dependencyIds.forEach(id -> positionsByRelation.put(id, new TreeSet<>()));
        for (Relation.Scan scan : namedScans) {
            IntStream.range(0, scan.columns().size())
                    .filter(position ->
                            isNamed.test(scan.columns().get(position).index()))
                    .forEach(Objects.requireNonNull(
                            positionsByRelation.get(scan.table().id()))::add);
        }
        return positionsByRelation;
    }

    /** Records that the statement names the table of {@code scan}. */
    void noteScan(Relation.Scan scan) {
        dependencyIds.add(scan.table().id());
        namedScans.add(scan);
    }

    /** Records that the statement needs {@code privilege} on the relation {@code relationId}. */
    public void requirePrivilege(int relationId, Privilege privilege) {
        privileges
                .computeIfAbsent(relationId, _ -> EnumSet.noneOf(Privilege.class))
                .add(privilege);
    }

    /** Returns those privileges by relation id. A write needs SELECT on its table if it names a column other than to assign it. */
    public Map<Integer, Set<Privilege>> collectPrivileges() {
        getNamedColumns().forEach((id, positions) -> {
            if (!positions.isEmpty()) {
                requirePrivilege(id, Privilege.SELECT);
            }
        });
        return privileges;
    }

    public LockedQueries getLockedQueries() {
        return lockedQueries;
    }

    void noteStarColumn(Expression.Column column) {
        starColumnIds.set(column.index());
    }

    boolean isStarColumn(Expression.Column column) {
        return starColumnIds.get(column.index());
    }

    /** Records that a name stands for {@code column}, and returns it. */
    Expression.Column noteReference(Expression.Column column) {
        referencedColumnIds.set(column.index());
        return column;
    }

    /** Returns whether the statement has resolved a name in the catalog so far, even if its plan reads no table. */
    public boolean dependsOnCatalog() {
        return !dependencyIds.isEmpty() || schemaTracker.readsNames();
    }

    public SchemaTracker getSchemaTracker() {
        return schemaTracker;
    }

    public ImplicitReferences getImplicitReferences() {
        return implicitReferences;
    }

    /** Records that the statement compares or renames {@code values} by position, which a star among them makes depend on DDL. */
    void notePositionalUse(List<? extends Expression> values) {
        if (values.stream().anyMatch(value -> value instanceof Expression.Column column && isStarColumn(column))) {
            implicitReferences.noteColumnListUse();
        }
    }

    SystemCatalog getSystemCatalog() {
        return systemCatalog;
    }

    Decorrelator getDecorrelator() {
        return decorrelator;
    }

    Functions getFunctions() {
        return functions;
    }

    public SessionCalls getSessionCalls() {
        return sessionCalls;
    }

    VolatileCalls getVolatileCalls() {
        return volatileCalls;
    }

    RowOrders getRowOrders() {
        return rowOrders;
    }

    boolean hasUntypedParameters() {
        return parameterTypes.contains(SqlType.UNKNOWN);
    }

    Expression createParameter(int index) {
        if (index >= parameterTypes.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        return new Parameter(index, parameterTypes.get(index));
    }

    /** Gives a literal or parameter that nothing else has typed the type text. */
    Expression resolveUnknown(Expression expression) {
        Expression typed = refreshType(expression);
        return typed.type().equals(SqlType.UNKNOWN)
                ? functions.castExpression(typed, SqlType.TEXT, CastContext.IMPLICIT)
                : typed;
    }

    /** Returns {@code expression} with the type that has been inferred for it since it was bound, if it is a parameter. */
    Expression refreshType(Expression expression) {
        return expression instanceof Parameter parameter
                        && parameter.type().equals(SqlType.UNKNOWN)
                        && !declaredTypes.get(parameter.index()).equals(ParsedStatement.STRING_LITERAL_TYPE)
                ? createParameter(parameter.index())
                : expression;
    }

    /**
     * As {@link #refreshType}, unless reading the parameter as its inferred type could lose a part of a {@code target} value. It then stays
     * unknown, so that its cast reports the two types as inconsistent.
     */
    private Expression refreshTypeFor(Expression expression, SqlType target) {
        Expression typed = refreshType(expression);
        boolean keepsValue = !typed.type().isArray()
                && switch (typed.type().kind()) {
                    case TEXT, VARCHAR -> true;
                    case INT2, INT4, INT8, NUMERIC -> TypeCategory.getCategory(target) == TypeCategory.NUMBER;
                    default -> false;
                };
        return keepsValue ? typed : expression;
    }

    /** Converts {@code expressions} to their common type. {@code construct}, such as CASE, is for the error. */
    List<Expression> unifyTypes(String construct, List<? extends Expression> expressions) {
        SqlType type = Functions.retainLength(
                Functions.findCommonType(
                        construct,
                        expressions.stream()
                                .map(expression -> refreshType(expression).type())
                                .toList()),
                expressions);
        return Relations.mapAll(
                expressions,
                expression -> functions.castExpression(refreshTypeFor(expression, type), type, CastContext.IMPLICIT));
    }

    /** Converts {@code value} for storage in {@code column}. */
    public Expression castForColumn(Expression value, ColumnDefinition column) {
        Expression typed = refreshTypeFor(value, column.type());
        if (!Functions.canCast(typed.type(), column.type(), CastContext.ASSIGNMENT)) {
            throw SqlError.of(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"" + column.name() + "\" is of type "
                                    + column.type().withoutModifiers() + " but expression is of type "
                                    + typed.type().withoutModifiers())
                    .withHint("You will need to rewrite or cast the expression.")
                    .toException();
        }
        return functions.castExpression(typed, column.type(), CastContext.ASSIGNMENT);
    }

    private void assignParameterType(int index, SqlType type) {
        SqlType previous = parameterTypes.set(index, type);
        if (!previous.equals(SqlType.UNKNOWN) && !previous.equals(type)) {
            throw SqlError.of(SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1))
                    .withDetail(previous + " versus " + type)
                    .toException();
        }
    }
}
