package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.transaction.Command.Kind;
import dev.tidemark.gateway.transaction.ModelTransaction.Entry;
import dev.tidemark.gateway.transaction.ModelTransaction.State;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the transactions of all sessions against the log. Each commit must be one of them, and must leave the rows that a serial replay
 * leaves. Every other response must hold in a state that existed while its transaction ran.
 */
final class PipelineOracle {
    private final SimulatedCluster cluster;
    private final List<SessionModel> sessions;
    private final List<ModelTransaction> transactions;

    /** The commit timestamps of each request id with its number, and those of each session's other transactions. */
    private final Map<String, Long> requestCommits = new HashMap<>();

    private final ListMultimap<String, Long> sessionCommits = ArrayListMultimap.create();

    /** The submissions of the transaction that has committed at each timestamp. */
    private final NavigableMap<Long, List<ModelTransaction>> submissions = new TreeMap<>();

    private final NavigableMap<Long, LedgerModel> states = new TreeMap<>(Map.of(0L, new LedgerModel()));

    private PipelineOracle(SimulatedCluster cluster, List<SessionModel> sessions) {
        this.cluster = cluster;
        this.sessions = sessions;
        transactions = sessions.stream()
                .flatMap(session -> session.getTransactions().stream())
                .toList();
    }

    static void verifyHistory(SimulatedCluster cluster, List<SessionModel> sessions) {
        PipelineOracle oracle = new PipelineOracle(cluster, sessions);
        oracle.readOutcomes();
        oracle.matchOutcomes();
        oracle.submissions.forEach(oracle::replayCommit);
        oracle.checkCatalog();
        oracle.transactions.forEach(oracle::checkOutcomeErrors);
        oracle.transactions.stream()
                .filter(transaction -> transaction.state == State.ROLLED_BACK)
                .forEach(oracle::checkUncommittedResults);
        sessions.forEach(session -> session.getExchanges().forEach(oracle::checkLookUp));
    }

    private void readOutcomes() {
        CommitSimulationTest.streamCommittedOutcomes(cluster)
                .sorted(Comparator.comparingLong(Outcome::timestamp))
                .forEach(outcome -> {
                    switch (outcome.id()) {
                        case TransactionId.Request request ->
                            assertThat(requestCommits.put(request.text(), outcome.timestamp()))
                                    .as("second commit of %s", request)
                                    .isNull();
                        case TransactionId.Session session ->
                            sessionCommits.put(session.sessionId(), outcome.timestamp());
                    }
                });
    }

    /** Assigns the commits to the transactions that may have committed, and requires one for each that the client takes for committed. */
    private void matchOutcomes() {
        requestCommits.values().forEach(timestamp -> submissions.put(timestamp, new ArrayList<>()));
        for (SessionModel session : sessions) {
            Queue<Long> unnamedCommits = new ArrayDeque<>(sessionCommits.get(session.getSessionId()));
            for (ModelTransaction transaction : session.getTransactions()) {
                if (transaction.state == State.ROLLED_BACK) {
                    continue;
                }
                Long timestamp = transaction.id == null ? unnamedCommits.poll() : requestCommits.get(transaction.id);
                if (timestamp != null) {
                    submissions
                            .computeIfAbsent(timestamp, _ -> new ArrayList<>())
                            .add(transaction);
                }
                if (transaction.state != State.UNKNOWN) {
                    assertThat(timestamp)
                            .as("commit of %s", describe(transaction))
                            .isNotNull()
                            .isLessThanOrEqualTo(transaction.endTimestamp);
                    assertThat(transaction.commitTimestamp)
                            .as("reported commit of %s", describe(transaction))
                            .isIn(0L, timestamp);
                }
            }
            assertThat(unnamedCommits)
                    .as("further commits without a request id of %s", session)
                    .isEmpty();
        }
    }

    /** One submission must give all of its results at {@code timestamp}. Those that are reported as committed must have its writes, and acknowledged ones all its results. */
    private void replayCommit(long timestamp, List<ModelTransaction> candidates) {
        LedgerModel before = states.lastEntry().getValue();
        List<ModelTransaction> reported = candidates.stream()
                .filter(candidate -> candidate.state != State.UNKNOWN)
                .toList();
        Map<String, Multiset<Row>> storedRows = countRows(readRows(timestamp));
        candidates.removeIf(candidate -> {
            LedgerModel after = ModelTransaction.tryReplay(candidate.entries, before);
            return after == null
                    || candidate.startTimestamp >= timestamp
                    || !countRows(after.listRows()).equals(storedRows)
                    || !reported.stream()
                            .allMatch(other -> describeWrites(other).equals(describeWrites(candidate)));
        });
        assertThat(candidates)
                .as(() -> "submissions that explain the commit at %d from %s to %s, of%n%s"
                        .formatted(timestamp, before.listRows(), storedRows, describeSubmitters(timestamp)))
                .isNotEmpty();
        states.put(timestamp, ModelTransaction.tryReplay(candidates.getFirst().entries, before));
        reported.stream()
                .filter(transaction -> transaction.state == State.ACKNOWLEDGED)
                .forEach(transaction -> assertThat(ModelTransaction.tryReplay(transaction.entries, before))
                        .as(() -> "replay of the results of " + describe(transaction))
                        .isNotNull());
        if (candidates.stream().allMatch(candidate -> candidate.commitsWithNext)) {
            Map.Entry<Long, List<ModelTransaction>> next = submissions.higherEntry(timestamp);
            assertThat(next != null
                            && next.getValue().stream()
                                    .anyMatch(successor -> candidates.stream()
                                            .anyMatch(candidate -> candidate.session == successor.session)))
                    .as(() -> "a read-dependent write directly follows " + describe(candidates.getFirst()))
                    .isTrue();
        }
    }

    private void checkCatalog() {
        assertThat(countRows(readRows(cluster.getStore().getLastTimestamp())))
                .as("final rows")
                .isEqualTo(countRows(states.lastEntry().getValue().listRows()));
        List<String> createdTables = submissions.values().stream()
                .flatMap(candidates -> candidates.getFirst().listEffectiveWrites().stream())
                .map(Entry::command)
                .filter(command ->
                        command.kind() == Kind.DDL && !command.argument().isEmpty())
                .map(Command::argument)
                .toList();
        assertThat(cluster.getState().catalog().tables().values().stream()
                        .map(TableDefinition::name)
                        .filter(name -> name.startsWith("extra_")))
                .as("created tables")
                .containsExactlyInAnyOrderElementsOf(createdTables);
    }

    private void checkUncommittedResults(ModelTransaction transaction) {
        // The outcome of the id answers the writes of a resubmission, and it acknowledges nothing unless it commits.
        if (isCommittedBefore(transaction.id, transaction.endTimestamp)) {
            return;
        }
        Collection<LedgerModel> window = states.subMap(
                        states.floorKey(transaction.startTimestamp), true, transaction.endTimestamp, true)
                .values();
        // After a cancellation, the keys of the blind writes before it are not checked any more.
        if (transaction.entries.stream().anyMatch(entry -> "57014".equals(entry.errorState()))
                && hasKeyCollision(transaction, window)) {
            return;
        }
        List<Entry> entries = transaction.entries.stream()
                .filter(entry -> entry.completion() != null || entry.errorState() != null)
                .toList();
        // In split mode, the commit reports a key that another transaction has taken from an answered blind write.
        if (!transaction.isAtomic
                && !entries.isEmpty()
                && "23505".equals(entries.getLast().errorState())
                && hasKeyCollision(transaction, window)) {
            entries = entries.subList(0, entries.size() - 1);
        }
        List<Entry> checked = entries;
        assertThat(window.stream().anyMatch(state -> ModelTransaction.tryReplay(checked, state) != null))
                .as(() -> "one of the states %s gives the results of %s"
                        .formatted(window.stream().map(LedgerModel::listRows).toList(), describe(transaction)))
                .isTrue();
    }

    private static boolean hasKeyCollision(ModelTransaction transaction, Collection<LedgerModel> window) {
        return window.stream()
                .map(LedgerModel::copy)
                .anyMatch(state -> transaction.listEffectiveWrites().stream()
                        .map(Entry::command)
                        .anyMatch(write -> "23505".equals(ModelTransaction.findError(write, state))
                                && write.kind() == Kind.BLIND_WRITE));
    }

    private void checkOutcomeErrors(ModelTransaction transaction) {
        for (Entry entry : transaction.entries) {
            boolean isJustified = switch (Objects.requireNonNullElse(entry.errorState(), "")) {
                case "55000" -> isLookedUp(transaction.id) && !requestCommits.containsKey(transaction.id);
                case "TM001" -> isCommittedBefore(transaction.id, transaction.endTimestamp);
                case "TM002" -> mayDifferFromCommit(transaction);
                case "TM004" ->
                    transaction.id == null
                            || requestCommits.containsKey(transaction.id.replaceAll("/\\d+$", ""))
                            || followsCommitWithoutId(transaction, entry);
                default -> true;
            };
            assertThat(isJustified)
                    .as(() -> entry.errorState() + " is true of " + describe(transaction)
                            + describeSubmitters(requestCommits.get(transaction.id)))
                    .isTrue();
        }
    }

    /** The pipeline of {@code entry} has committed before it set its request id, which would not prevent a retry from repeating that. */
    private boolean followsCommitWithoutId(ModelTransaction transaction, Entry entry) {
        return transaction.session.getExchanges().stream()
                .anyMatch(exchange -> exchange.endTimestamp == transaction.endTimestamp
                        && exchange.isConflictAfterCommit()
                        && exchange.commands.contains(entry.command())
                        && !requestCommits.containsValue(
                                exchange.notices.getFirst().timestamp()));
    }

    /** A submission that has sent the same writes as the committed one so far, and got no error that it did not get, is no other request. */
    private boolean mayDifferFromCommit(ModelTransaction transaction) {
        List<String> history = transaction.requestHistory;
        return requestCommits.get(transaction.id) instanceof Long timestamp
                && submissions.get(timestamp).stream()
                        .anyMatch(committed -> !committed
                                        .session
                                        .getUserName()
                                        .equals(transaction.session.getUserName())
                                || !listErrors(committed).equals(listErrors(transaction))
                                || Streams.zip(committed.requestHistory.stream(), history.stream(), String::equals)
                                        .anyMatch(isEqual -> !isEqual));
    }

    private static List<String> listErrors(ModelTransaction transaction) {
        return transaction.requestHistory.stream()
                .filter(item -> item.matches("\\w{5}"))
                .toList();
    }

    /** A look-up fences what has not committed, so its answer is that of the end of the simulation. */
    private void checkLookUp(Exchange exchange) {
        Command command = exchange.commands.getFirst();
        if (command.kind() != Kind.LOOK_UP || exchange.completions.isEmpty()) {
            return;
        }
        String id = command.argument();
        List<List<String>> expectedRows;
        if (command.operation().sql().contains("session_outcomes")) {
            expectedRows =
                    Lists.transform(sessionCommits.get(id), timestamp -> List.of("committed", timestamp.toString()));
        } else {
            List<String> timestamps = Stream.iterate(1, number -> number + 1)
                    .map(number -> requestCommits.get(number == 1 ? id : id + "/" + number))
                    .takeWhile(Objects::nonNull)
                    .map(String::valueOf)
                    .toList();
            assertThat(requestCommits.keySet().stream().filter(other -> other.equals(id) || other.startsWith(id + "/")))
                    .as("transactions of %s", id)
                    .hasSameSizeAs(timestamps);
            expectedRows = List.of(List.of(
                    timestamps.isEmpty() ? "not_committed" : "committed", "{" + String.join(",", timestamps) + "}"));
        }
        assertThat(exchange.completions.getFirst().rows()).as("%s", command).isEqualTo(expectedRows);
    }

    private boolean isLookedUp(String id) {
        return sessions.stream()
                .flatMap(session -> session.getExchanges().stream())
                .map(exchange -> exchange.commands.getFirst())
                .anyMatch(command ->
                        command.kind() == Kind.LOOK_UP && command.argument().equals(id));
    }

    private boolean isCommittedBefore(String id, long timestamp) {
        return requestCommits.get(id) instanceof Long commitTimestamp && commitTimestamp <= timestamp;
    }

    private static List<String> describeWrites(ModelTransaction transaction) {
        return transaction.listEffectiveWrites().stream()
                .map(entry -> transaction.session.getUserName() + ": " + entry.command())
                .toList();
    }

    private Map<String, List<Row>> readRows(long timestamp) {
        return Maps.toMap(
                states.get(0L).listRows().keySet(),
                name -> CommitSimulationTest.listVisibleRows(cluster, name, timestamp));
    }

    private static Map<String, Multiset<Row>> countRows(Map<String, List<Row>> rows) {
        return Map.copyOf(Maps.transformValues(rows, HashMultiset::create));
    }

    private static String describe(ModelTransaction transaction) {
        return transaction + " in " + transaction.session;
    }

    private String describeSubmitters(Long timestamp) {
        return transactions.stream()
                .filter(transaction -> timestamp != null
                        && (transaction.id == null
                                ? sessionCommits.containsEntry(transaction.session.getSessionId(), timestamp)
                                : timestamp.equals(requestCommits.get(transaction.id))))
                .map(transaction -> transaction.session)
                .distinct()
                .map(SessionModel::toString)
                .collect(Collectors.joining());
    }
}
