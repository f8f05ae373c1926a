package dev.tidemark.upgrade.view;

import com.google.common.collect.Sets;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.ddl.PlanTerms.StoredColumn;
import dev.tidemark.sql.ddl.StoredLiterals;
import dev.tidemark.sql.ddl.ViewEditor;
import dev.tidemark.sql.ddl.ViewRebinder;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.syntax.QueryNode;
import dev.tidemark.sql.view.MaterializedViews;
import dev.tidemark.upgrade.view.ColumnUses.MissingUses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the text of one view again. What the text meant depends on the {@link FormerNames} and the {@link CreationContexts}, which
 * the catalog lacks. A candidate is rejected if another has more of the stored plan's {@link ColumnUses}. Among the rest, the one
 * whose {@link PlanTerms} are closest to those of the stored plan has the right ones.
 */
final class ViewReplanner {
    static final int MAX_PROPOSAL_COUNT = 2_000;

    /** Every refused view tries this many, while logins wait for the upgrade. */
    private static final int MAX_FALLBACK_PROPOSAL_COUNT = 100;

    /** Ends the identifier of the second version of a function, whose last argument is the session's time zone. */
    private static final String SESSION_ZONE_SUFFIX = ",#2,$zone)";

    private static final Comparator<Candidate> MOST_USES_FIRST =
            Comparator.comparing(Candidate::missingUses, MissingUses.FEWEST_FIRST);

    private final ViewDefinition stored;
    private final Catalog catalog;
    private final SystemCatalog systemCatalog;
    private final QueryNode query;
    private final PlanTerms storedTerms;
    private final List<StoredColumn> storedColumns;
    private final ColumnUses storedUses;
    private final Set<String> storedFunctions = new HashSet<>();
    private final List<Candidate> candidates = new ArrayList<>();

    /** The {@link #candidates}, and those that were left out because their renames bring the terms no closer to the stored ones. */
    private final List<Candidate> allCandidates = new ArrayList<>();

    private final UnorderedPlan storedRows;
    /** The candidates that compute the rows of the stored plan apart from their order. */
    private final List<Candidate> reorderedCandidates = new ArrayList<>();

    /** The types of the columns that a reading uses decide which of its expressions need a context. */
    private final Map<List<Expression>, List<StatementContext>> contextsByExpressions = new HashMap<>();

    /** Whether one of {@link #reorderedCandidates} sorts by a time or a setting that the stored plan does not show. */
    private boolean hasUnknownSortConstant;

    /** The proposals whose alternatives have all been tried. */
    private final Set<Map<StoredColumn, String>> expandedProposals = new HashSet<>();

    private @Nullable Binding closestBinding;
    private @Nullable Binding bindingWithMostUses;

    /** The result of binding the text under {@code proposal}, with the numbers of its terms and subplans that differ from the stored ones. */
    private record Binding(
            Map<StoredColumn, String> proposal,
            ViewDefinition view,
            PlanTerms terms,
            MissingUses missingUses,
            int differenceCount,
            int subplanDifferenceCount) {
        boolean isCloserThan(@Nullable Binding other) {
            return other == null
                    || differenceCount < other.differenceCount
                    || (differenceCount == 0 && subplanDifferenceCount < other.subplanDifferenceCount);
        }

        boolean hasMoreUsesThan(@Nullable Binding other) {
            return other == null || MissingUses.FEWEST_FIRST.compare(missingUses, other.missingUses) < 0;
        }
    }

    /**
     * A new form of the view, whose storage has the ids below {@code nextId}.
     *
     * @param hasDoubtfulNames whether it assumes a rename that the text does not require, or one that leaves a stored column unread
     * @param requiresEqualTerms whether its context may be missing from those that were tried
     */
    record Candidate(
            ViewDefinition view,
            int nextId,
            Map<StoredColumn, String> proposal,
            boolean hasDoubtfulNames,
            boolean requiresEqualTerms,
            MissingUses missingUses,
            int differenceCount,
            int subplanDifferenceCount) {
        boolean isExact() {
            return differenceCount == 0 && subplanDifferenceCount == 0;
        }

        boolean hasCurrentNames() {
            return proposal.isEmpty();
        }

        boolean hasDoubtfulContext() {
            return requiresEqualTerms && differenceCount > 0;
        }
    }

    /** {@code catalog} has the new forms of the views that {@code stored} reads. */
    ViewReplanner(ViewDefinition stored, Catalog catalog, SystemCatalog systemCatalog) {
        this.stored = stored;
        this.catalog = catalog;
        this.systemCatalog = systemCatalog;
        query = StatementParser.parseQuery(stored.queryText());
        storedTerms = new PlanTerms(stored);
        storedUses = new ColumnUses(stored.plan());
        Plans.visitExpressions(
                stored.plan(),
                expression -> Expressions.visitNodes(expression, node -> {
                    if (node instanceof Expression.Call call) {
                        storedFunctions.add(call.function());
                    }
                }));
        storedRows = new UnorderedPlan(stored.plan());
        storedColumns = storedTerms.listColumns().stream()
                .filter(column -> stored.dependencyIds().contains(column.tableId()))
                .toList();
    }

    /** Throws {@link SqlException} if the text is no longer valid, or if its meaning is in doubt. */
    Candidate replanView() {
        FormerNames names = new FormerNames(stored, storedColumns, catalog);
        List<Map<StoredColumn, String>> proposals = new ArrayList<>(names.listExchanges(Map.of()));
        names.listDrops().reversed().forEach(proposals::addFirst);
        proposals.addFirst(Map.of());
        Set<Map<StoredColumn, String>> triedProposals = new HashSet<>();
        SqlException firstError = null;
        boolean isSearchCut = false;
        while (!proposals.isEmpty()
                && triedProposals.size() < MAX_PROPOSAL_COUNT
                && candidates.stream().noneMatch(Candidate::isExact)) {
            Map<StoredColumn, String> proposal = proposals.removeFirst();
            try {
                if (triedProposals.add(proposal)) {
                    boolean isFirstBinding = closestBinding == null;
                    addCandidates(names, proposal, names.takesNameInText(proposal), null);
                    if (isFirstBinding) {
                        // A wrong exchange may come closer than the proposal that leads to the right names.
                        refineClosestBinding(names);
                    }
                }
            } catch (SqlException e) {
                e.throwIfAbort();
                firstError = proposal.isEmpty() ? e : firstError;
                if (hasRenamedReadingOfStoredColumns()) {
                    isSearchCut = true;
                } else if (!currentNamesReadStoredColumns()) {
                    addCorrections(proposals, names.listCorrections(proposal, e), names);
                }
            }
        }
        refineClosestBinding(names);
        Candidate closest = selectCandidate(names, proposals.isEmpty() && !isSearchCut);
        if (closest != null && (closest.isExact() || (!mayLackSortKeys() && computesStoredRows(closest.view())))) {
            return closest;
        }
        // Terms can rank a wrong reading as close as the one that computes the stored rows.
        SqlException refusal = candidates.isEmpty() && firstError != null ? firstError : createAmbiguityError();
        searchReorderedCandidate(names);
        if (!reorderedCandidates.isEmpty()) {
            return selectReorderedCandidate(names);
        }
        if (closest == null || (mayLackSortKeys() && !isOnlyReading(names, closest))) {
            throw refusal;
        }
        return closest;
    }

    /** Release 0.2.0 removed most sorts from the plans that it stored, and recorded no named columns. */
    private boolean mayLackSortKeys() {
        return stored.namedColumns() == null
                && StatementParser.listNames(stored.queryText()).contains("order");
    }

    /** Returns whether no other assignment of the names that the stored plan confirms equally yields another plan. */
    private boolean isOnlyReading(FormerNames names, Candidate reading) {
        return tryAlternatives(names, reading.proposal())
                && haveSamePlan(allCandidates.stream()
                        .filter(other -> MOST_USES_FIRST.compare(other, reading) == 0)
                        .toList());
    }

    private boolean computesStoredRows(ViewDefinition view) {
        return new UnorderedPlan(view.plan()).refinesOrderOf(storedRows);
    }

    /** A search below a proposal that does not bind is then needless, and it takes long for wide tables. */
    private boolean currentNamesReadStoredColumns() {
        return candidates.stream()
                .takeWhile(Candidate::hasCurrentNames)
                .anyMatch(candidate -> candidate.missingUses().hasOnlyOperations());
    }

    /** The same for renames that the text requires. That reading must then be confirmed against its alternatives. */
    private boolean hasRenamedReadingOfStoredColumns() {
        return !mayLackSortKeys()
                && candidates.stream()
                        .anyMatch(candidate -> !candidate.hasCurrentNames()
                                && !candidate.hasDoubtfulNames()
                                && candidate.missingUses().hasOnlyOperations());
    }

    /** The search is depth first among equally likely proposals. Otherwise the columns below one wrong name of a table could exhaust it. */
    private static void addCorrections(
            List<Map<StoredColumn, String>> proposals, List<Map<StoredColumn, String>> corrections, FormerNames names) {
        corrections.stream()
                .collect(Collectors.groupingBy(names::getSearchRank, TreeMap::new, Collectors.toList()))
                .descendingMap()
                .forEach((rank, group) -> {
                    long earlierCount = proposals.stream()
                            .takeWhile(other -> names.getSearchRank(other) < rank)
                            .count();
                    proposals.addAll((int) earlierCount, group);
                });
        // The search reaches its limit before these.
        proposals
                .subList(Math.min(proposals.size(), 2 * MAX_PROPOSAL_COUNT), proposals.size())
                .clear();
    }

    /** Searches breadth first, because a name that has passed to a column of another type yields no binding to refine. */
    private void searchReorderedCandidate(FormerNames names) {
        Map<StoredColumn, String> start = closestBinding == null ? Map.of() : closestBinding.proposal();
        List<Map<StoredColumn, String>> proposals = new ArrayList<>(List.of(start));
        for (int index = 0; index < proposals.size() && reorderedCandidates.isEmpty(); index++) {
            tryAddCandidates(names, proposals.get(index), closestBinding);
            proposals.addAll(names.streamAlternatives(proposals.get(index))
                    .limit(MAX_FALLBACK_PROPOSAL_COUNT - proposals.size())
                    .toList());
        }
    }

    /** The stored plan lacks the keys of a sort, so it confirms a reading only if no name of the text could belong to another column. */
    private Candidate selectReorderedCandidate(FormerNames names) {
        Candidate first = reorderedCandidates.getFirst();
        if (replacesStoredColumn(names, first)
                || !tryAlternatives(names, first.proposal())
                || hasUnknownSortConstant
                || !haveSamePlan(reorderedCandidates)) {
            throw createAmbiguityError();
        }
        return first;
    }

    /** Tries each move of one name of {@code proposal} to another object. Returns false, and tries none, if there are too many. */
    private boolean tryAlternatives(FormerNames names, Map<StoredColumn, String> proposal) {
        return tryAlternatives(names, proposal, _ -> true);
    }

    private boolean tryAlternatives(
            FormerNames names, Map<StoredColumn, String> proposal, Predicate<Map<StoredColumn, String>> isTried) {
        if (expandedProposals.contains(proposal)) {
            return true;
        }
        List<Map<StoredColumn, String>> alternatives =
                names.streamAlternatives(proposal).limit(MAX_PROPOSAL_COUNT).toList();
        if (alternatives.size() == MAX_PROPOSAL_COUNT) {
            return false;
        }
        alternatives.stream()
                .filter(isTried)
                .forEach(alternative -> tryAddCandidates(names, alternative, closestBinding));
        expandedProposals.add(proposal);
        return true;
    }

    private static boolean haveSamePlan(List<Candidate> readings) {
        PlanTerms terms = new PlanTerms(readings.getFirst().view());
        return readings.stream().allMatch(other -> terms.countSubplanDifferences(new PlanTerms(other.view())) == 0);
    }

    private void tryAddCandidates(
            FormerNames names, Map<StoredColumn, String> proposal, @Nullable Binding bindingToImprove) {
        try {
            addCandidates(names, proposal, true, bindingToImprove);
        } catch (SqlException e) {
            // The text requires the name that this proposal removes.
            e.throwIfAbort();
        }
    }

    /** A difference that a further rename reduces is no result of a fix. Such a rename is doubtful, so it counts only if no difference remains. */
    private void refineClosestBinding(FormerNames names) {
        Binding refined = null;
        while (closestBinding instanceof Binding closest
                && closest.isCloserThan(refined)
                && candidates.stream().noneMatch(Candidate::isExact)) {
            refined = closest;
            for (Map<StoredColumn, String> refinement :
                    names.listRefinements(closest.proposal(), closest.terms(), storedTerms)) {
                tryAddCandidates(names, refinement, closest);
            }
        }
    }

    /** Returns the reading that the stored plan shows to be the right one, or null if there is none. */
    private @Nullable Candidate selectCandidate(FormerNames names, boolean triedAllProposals) {
        maximizeUses(names);
        if (allCandidates.isEmpty()) {
            return null;
        }
        Candidate exact =
                allCandidates.stream().filter(Candidate::isExact).findFirst().orElse(null);
        if (exact != null) {
            return exact;
        }
        Candidate best = Collections.min(allCandidates, MOST_USES_FIRST);
        Predicate<Candidate> isTied = other -> MOST_USES_FIRST.compare(other, best) == 0;
        if (isConfirmed(best)
                && haveSamePlan(allCandidates.stream().filter(isTied).toList())) {
            return best;
        }
        if (replacesStoredColumn(names, best)) {
            return null;
        }
        return findClosestCandidate(candidates.stream().filter(isTied).toList(), triedAllProposals);
    }

    /** A name that an earlier release took for an output column may bind now only if an unread column is assumed to have had it. */
    private static boolean replacesStoredColumn(FormerNames names, Candidate reading) {
        return !reading.missingUses().hasOnlyOperations() && names.renamesUnreadColumn(reading.proposal());
    }

    /** Moves one name at a time while that yields more of the stored uses. A binding on the way need not be a candidate. */
    private void maximizeUses(FormerNames names) {
        Binding expanded = null;
        while (bindingWithMostUses instanceof Binding best
                && best != expanded
                && !(best.proposal().isEmpty() && best.missingUses().isEmpty())
                && allCandidates.stream().noneMatch(Candidate::isExact)) {
            expanded = best;
            Stream<Map<StoredColumn, String>> moves =
                    names.streamAlternatives(best.proposal(), best.missingUses().listColumns()::contains);
            if (best.proposal().isEmpty() && best.missingUses().hasOnlyOperations()) {
                // The text reads the stored columns, so moving a name to an unread column can only lose uses.
                tryProposals(names, moves.filter(Predicate.not(names::renamesUnreadColumn)));
            } else if (!tryAlternatives(names, best.proposal(), alternative -> mayRival(alternative, best))) {
                tryProposals(names, moves);
            }
            if (best == bindingWithMostUses && best.missingUses().affectsJoins()) {
                // If both sides of a join have exchanged names, reverting one side alone loses uses.
                tryProposals(names, names.streamJointExchanges(best.proposal(), storedUses::isInCondition));
            }
        }
    }

    /**
     * Returns false if {@code alternative}, which exchanges two names of {@code best}, cannot be a better reading or another equally good
     * one. That is so if {@code best} uses all stored columns, and one name goes to a column that neither it nor the stored plan has. The
     * plan then stays the same, or loses a column that the stored plan can have read only by its name.
     */
    private boolean mayRival(Map<StoredColumn, String> alternative, Binding best) {
        List<StoredColumn> exchanged = alternative.keySet().stream()
                .filter(object ->
                        !Objects.equals(alternative.get(object), best.proposal().get(object)))
                .toList();
        return mayLackSortKeys()
                || !best.missingUses().hasOnlyOperations()
                || exchanged.stream().anyMatch(column -> !isPlainColumn(column))
                || exchanged.stream()
                        .allMatch(column -> storedColumns.contains(column) || namesColumn(best.view(), column))
                || exchanged.stream()
                        .anyMatch(column -> storedColumns.contains(column) != namesColumn(best.view(), column));
    }

    /** Returns whether {@code object} is a current column that a plan reads neither to break ties nor to tell the matches of a join. */
    private boolean isPlainColumn(StoredColumn object) {
        if (object.position() < 0) {
            return false;
        }
        ColumnDefinition column = catalog.getTable(object.tableId()).columns().get(object.position());
        return !column.hidden() && !column.notNull();
    }

    private void tryProposals(FormerNames names, Stream<Map<StoredColumn, String>> proposals) {
        proposals.limit(MAX_PROPOSAL_COUNT).forEach(proposal -> tryAddCandidates(names, proposal, closestBinding));
    }

    /** Returns whether {@code best} has every column where the stored plan has it, and no other reading has a stored use that it lacks. */
    private boolean isConfirmed(Candidate best) {
        return (best.hasCurrentNames() || expandedProposals.contains(best.proposal()))
                && !best.hasDoubtfulContext()
                && best.missingUses().hasOnlyOperations()
                && allCandidates.stream().allMatch(other -> best.missingUses().isSubsetOf(other.missingUses()));
    }

    /** A plan with other terms is the result of a fix, unless its names are in doubt, or another reading comes as close or was not tried. */
    private @Nullable Candidate findClosestCandidate(List<Candidate> readings, boolean triedAllProposals) {
        Candidate best = readings.stream()
                .min(Comparator.comparingInt(Candidate::differenceCount)
                        .thenComparing(candidate -> !candidate.hasCurrentNames())
                        .thenComparingInt(Candidate::subplanDifferenceCount))
                .orElse(null);
        if (best == null
                || readings.stream().anyMatch(other -> other != best && isRival(other, best))
                || best.hasDoubtfulNames()
                || best.hasDoubtfulContext()
                || !(triedAllProposals || best.hasCurrentNames())) {
            return null;
        }
        return best;
    }

    /** The indexes decide the order of joins, so closer subplans can refute a reading but not confirm it. */
    private boolean isRival(Candidate other, Candidate best) {
        if (!best.hasCurrentNames() && !hasStoredTypes(best) && hasStoredTypes(other)) {
            return true;
        }
        if (other.hasCurrentNames() && !best.hasCurrentNames()) {
            return best.differenceCount() > 0;
        }
        if (other.differenceCount() != best.differenceCount()) {
            return false;
        }
        return best.hasCurrentNames() && !other.hasCurrentNames()
                ? other.subplanDifferenceCount() < best.subplanDifferenceCount()
                : !haveSamePlan(List.of(best, other));
    }

    private boolean hasStoredTypes(Candidate candidate) {
        return candidate.view().plan().types().equals(stored.plan().types());
    }

    private static SqlException createAmbiguityError() {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the names, the time or the settings with which it was created cannot be inferred from its stored plan");
    }

    /** Adds the candidates of {@code proposal} that are closer to the stored plan than {@code bindingToImprove}. */
    private void addCandidates(
            FormerNames names,
            Map<StoredColumn, String> proposal,
            boolean isDoubtful,
            @Nullable Binding bindingToImprove) {
        boolean hasCurrentNames = proposal.isEmpty();
        BindContext context = new BindContext(names.createCatalog(proposal), systemCatalog, List.of());
        ViewDefinition bound = ViewEditor.planDefinition(
                context,
                ViewRebinder.selectColumns(stored, new Binder(context).bindQuery(query)),
                stored.id(),
                stored.name(),
                stored.materialized(),
                stored.queryText(),
                stored.resultTable());
        if (stored.namedColumns() == null
                && Plans.containsNode(
                        stored.plan(),
                        node -> Plans.listOwnExpressions(node).stream().anyMatch(StoredTimes::readsTime))) {
            bound = bound.withStorage(StoredTimes.deferTimeLiterals(bound.plan()), null);
        }
        bound = bound.withStorage(StoredTimes.restoreSingleTime(bound.plan()), null);
        if (stored.materialized()) {
            bound = bound.withStorage(restoreZoneIndependentCalls(bound.plan()), null);
        }
        CreationContexts inference = new CreationContexts(stored, bound.plan());
        boolean requiresEqualTerms = !inference.isExhaustive();
        for (StatementContext creation :
                contextsByExpressions.computeIfAbsent(inference.getExpressions(), _ -> inference.listCandidates())) {
            AtomicInteger nextId = new AtomicInteger(catalog.nextId());
            ViewDefinition view = bound.withStorage(StoredLiterals.resolveLiterals(bound.plan(), creation), null);
            if (view.materialized()) {
                view = MaterializedViews.planStorage(view, catalog, nextId::getAndIncrement, creation);
            }
            PlanTerms terms = new PlanTerms(view);
            if (names.readsDroppedColumn(terms)) {
                return;
            }
            Binding binding = new Binding(
                    proposal,
                    view,
                    terms,
                    new ColumnUses(view.plan()).findMissingUses(storedUses),
                    terms.countDifferences(storedTerms),
                    terms.countSubplanDifferences(storedTerms));
            if (binding.isCloserThan(closestBinding)) {
                closestBinding = binding;
            }
            if (binding.hasMoreUsesThan(bindingWithMostUses)) {
                bindingWithMostUses = binding;
            }
            if (hasStoredColumns(view, terms) && hasStoredReferences(view)) {
                Candidate candidate = new Candidate(
                        view,
                        nextId.get(),
                        proposal,
                        isDoubtful || !(hasCurrentNames || terms.listColumns().containsAll(storedColumns)),
                        requiresEqualTerms,
                        binding.missingUses(),
                        binding.differenceCount(),
                        binding.subplanDifferenceCount());
                allCandidates.add(candidate);
                if (binding.isCloserThan(bindingToImprove)) {
                    candidates.add(candidate);
                }
                if (computesStoredRows(view)) {
                    hasUnknownSortConstant |= !inference.yieldsStoredValues(creation);
                    reorderedCandidates.add(candidate);
                }
            }
        }
    }

    /** The first versions of {@code AT TIME ZONE} and {@code date_trunc} in a named zone ignore the session's zone, so no stored constant shows it. */
    private Plan restoreZoneIndependentCalls(Plan plan) {
        return Plans.mapNode(
                plan,
                this::restoreZoneIndependentCalls,
                expression -> Expressions.rewrite(expression, node -> {
                    if (node instanceof Expression.Call call && call.function().endsWith(SESSION_ZONE_SUFFIX)) {
                        String firstVersion = call.function().replace(SESSION_ZONE_SUFFIX, ")");
                        if (storedFunctions.contains(firstVersion)) {
                            return new Expression.Call(
                                    firstVersion,
                                    List.copyOf(call.arguments()
                                            .subList(0, call.arguments().size() - 1)),
                                    call.type());
                        }
                    }
                    return node;
                }));
    }

    /** A column that only the stored plan reads was renamed, and its name now means something else. */
    private boolean hasStoredColumns(ViewDefinition view, PlanTerms terms) {
        return Sets.difference(Set.copyOf(storedColumns), Set.copyOf(terms.listColumns())).stream()
                .allMatch(column -> namesColumn(view, column) || mayBeUnnamed(column));
    }

    /** Release 0.3.0 recorded what the text names. No fix removes any of that, or adds a whole row. */
    private boolean hasStoredReferences(ViewDefinition view) {
        return stored.namedColumns() == null
                || (Objects.requireNonNull(stored.schemaReferences())
                                .hasSameConstants(Objects.requireNonNull(view.schemaReferences()))
                        && stored.namedColumns().entrySet().stream()
                                .allMatch(table -> table.getValue().stream()
                                        .allMatch(position ->
                                                namesColumn(view, new StoredColumn(table.getKey(), position)))));
    }

    /** A plan also reads a key to break ties, and a column that is or was NOT NULL to tell the matches of an outer join. */
    private boolean mayBeUnnamed(StoredColumn column) {
        TableDefinition table = catalog.getTable(column.tableId());
        return stored.namedColumns() != null
                ? !namesColumn(stored, column)
                : table.primaryKey().contains(column.position());
    }

    private static boolean namesColumn(ViewDefinition view, StoredColumn column) {
        return Objects.requireNonNull(view.namedColumns())
                .getOrDefault(column.tableId(), Set.of())
                .contains(column.position());
    }
}
