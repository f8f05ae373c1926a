package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** A three-node cluster with the table {@code t (id, v)}, which holds the row {@code (0, 0)} at the start of each test. */
abstract class ProtocolFixture extends ThreeNodeFixture {
    static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 0";

    WireClient client;

    /** A session on another gateway. */
    WireClient observer;

    @BeforeAll
    void createTable() {
        try (WireClient session = connect(1)) {
            assertThat(session.runQuery("CREATE TABLE t (id bigint PRIMARY KEY, v bigint NOT NULL)"))
                    .isEqualTo("C(CREATE TABLE) Z(I)");
        }
    }

    @BeforeEach
    void openSessions() {
        client = connect(1);
        observer = connect(2);
        resetTable();
    }

    @AfterEach
    void closeSessions() {
        client.close();
        observer.close();
    }

    WireClient connect(int nodeId) {
        return WireClient.connect(cluster.getSqlPort(nodeId));
    }

    void resetTable() {
        assertThat(observer.runPipeline("DELETE FROM t", formatInsert(0))).endsWith("C(INSERT 0 1) Z(I)");
    }

    static String formatInsert(long id) {
        return "INSERT INTO t VALUES (" + id + ", 0)";
    }

    /** Returns the rows as {@code id=v}, in order. */
    String readTable() {
        return readTable("");
    }

    String readTable(String asOfClause) {
        return observer.queryRow("SELECT string_agg(id || '=' || v, ' ' ORDER BY id) FROM t " + asOfClause);
    }

    /** Returns the timestamps of the commit notices in the client's last transcript. */
    List<Long> listReportedCommits() {
        String prefix = "committed at timestamp ";
        return client.getDiagnosticFields('M').stream()
                .filter(message -> message.startsWith(prefix))
                .map(message -> Long.parseLong(message.substring(prefix.length())))
                .toList();
    }
}
