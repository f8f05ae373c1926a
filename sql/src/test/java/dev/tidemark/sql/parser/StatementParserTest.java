package dev.tidemark.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementParserTest {
    @Test
    void splitsAtSemicolonsOutsideStringsAndComments() {
        List<ParsedStatement> statements =
                StatementParser.parse("; SELECT ';' /* ; /* ; */ */ , \"a;\" ;; -- ;\n SELECT $x$;$$;$x$, $3");
        assertThat(statements)
                .extracting(ParsedStatement::text)
                .containsExactly("SELECT ';' /* ; /* ; */ */ , \"a;\"", "SELECT $x$;$$;$x$, $3");
        assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(0, 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO t VALUES (1)                                 | BLIND_WRITE          | INSERT 0
            INSERT INTO t SELECT * FROM generate_series(1, 9)        | BLIND_WRITE          | INSERT 0
            WITH u AS (SELECT 1) INSERT INTO t SELECT * FROM u       | BLIND_WRITE          | INSERT 0
            WITH u AS (TABLE u) INSERT INTO t SELECT * FROM u        | READ_DEPENDENT_WRITE | INSERT 0
            INSERT INTO t VALUES ((SELECT 1 FROM u WHERE false))     | READ_DEPENDENT_WRITE | INSERT 0
            INSERT INTO t VALUES (1) RETURNING (SELECT 1 FROM u)     | READ_DEPENDENT_WRITE | INSERT 0
            INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING          | READ_DEPENDENT_WRITE | INSERT 0
            DELETE FROM t WHERE false                                | READ_DEPENDENT_WRITE | DELETE
            TRUNCATE t, u                                            | READ_DEPENDENT_WRITE | TRUNCATE TABLE
            COPY t (a) FROM STDIN WITH CSV HEADER                    | BLIND_WRITE          | COPY
            COPY (SELECT 1) TO STDOUT (FORMAT csv)                   | QUERY                | COPY
            EXPLAIN UPDATE t SET a = 1                               | QUERY                | EXPLAIN
            EXPLAIN (ANALYZE, VERBOSE) UPDATE t SET a = 1            | READ_DEPENDENT_WRITE | EXPLAIN
            ((SELECT 1) UNION (SELECT 2)) ORDER BY 1                 | QUERY                | SELECT
            SELECT ((SELECT 1) + 2), f((SELECT 1)), a<-1 FROM t AS OF 5 | QUERY             | SELECT
            SUBSCRIBE t WITH (SNAPSHOT false, PROGRESS) AS OF 1      | SUBSCRIBE            | SUBSCRIBE
            DROP MATERIALIZED VIEW IF EXISTS v CASCADE               | DDL                  | DROP MATERIALIZED VIEW
            end work                                                 | SESSION              | COMMIT
            """)
    void classifiesByTextAlone(String text, StatementKind kind, String commandTag) {
        assertThat(StatementParser.parse(text).getFirst())
                .extracting(ParsedStatement::kind, ParsedStatement::commandTag)
                .containsExactly(kind, commandTag);
    }

    @Test
    void parsesSessionCommands() {
        assertThat(
                        StatementParser.parse(
                                "SET LOCAL Tidemark.Request_Id TO 'It''s'; SET search_path = a, \"B\"; RESET TIME ZONE; BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; ROLLBACK TO s"))
                .extracting(ParsedStatement::node)
                .containsExactly(
                        new SessionCommand.SetSetting("tidemark.request_id", "It's", true),
                        new SessionCommand.SetSetting("search_path", "a, B", false),
                        new SessionCommand.SetSetting("timezone", null, false),
                        new SessionCommand.Begin(new SessionCommand.TransactionModes("read committed", true)),
                        new SessionCommand.RollbackToSavepoint("s"));
    }

    @Test
    void decodesEscapeStrings() {
        assertThat(StatementParser.parse("SET a = E'\\n\\'''\\303\\xa9\\u00e9\\ud83d\\ude00\\U0001F600\\q'")
                        .getFirst()
                        .node())
                .isEqualTo(new SessionCommand.SetSetting("a", "\n''éé😀😀q", false));
        assertThatThrownBy(() -> StatementParser.parse("SELECT E'\\xff'"))
                .hasMessageContaining("invalid byte sequence");
        assertThatThrownBy(() -> StatementParser.parse("SELECT E'\\ud83d'"))
                .hasMessageContaining("invalid Unicode escape");
    }

    @Test
    void reportsThePositionOfASyntaxErrorInCharacters() {
        assertThatThrownBy(() -> StatementParser.parse("SELECT '😀'; SELECT 1 + FROM t"))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        e -> assertThat(e.getError())
                                .isEqualTo(SqlError.of(SqlState.SYNTAX_ERROR, "syntax error at or near \"FROM\"")
                                        .withPosition(24)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT sum(a) OVER (ROWS 1 PRECEDING EXCLUDE TIES)       | window frame
            SELECT x'31' IN (SELECT a FROM t)                        | string literal
            WITH RECURSIVE r AS (SELECT 1) TABLE r                   | WITH RECURSIVE
            SELECT (WITH d AS (DELETE FROM t) SELECT 1)              | data-modifying
            SELECT * FROM t TABLESAMPLE system (1)                   | TABLESAMPLE
            SELECT a INTO u FROM t                                   | SELECT INTO
            SELECT a[1:2][1] FROM t                                  | multidimensional array
            SELECT 1 FETCH FIRST 1 ROW WITH TIES                     | WITH TIES
            CREATE TABLE t (a int REFERENCES u MATCH FULL)           | MATCH FULL
            CREATE TABLE t (a int REFERENCES u ON DELETE SET DEFAULT) | foreign key
            CREATE TABLE t (a int UNIQUE DEFERRABLE)                 | deferrable
            CREATE TABLE t (a int CHECK (a > 0) NOT ENFORCED)        | not enforced
            CREATE TABLE t (a int UNIQUE NULLS NOT DISTINCT)         | NULLS
            CREATE TABLE t (a int, EXCLUDE USING gist (a WITH =))    | exclusion
            ALTER TABLE t ALTER a DROP EXPRESSION                    | EXPRESSION
            CREATE TABLE t (a int) PARTITION BY RANGE (a)            | partitioning
            CREATE TEMP TABLE t (a int)                              | TEMP TABLE
            ALTER TABLE t ALTER a SET GENERATED ALWAYS               | IDENTITY
            ALTER TABLE t ALTER a SET STORAGE plain                  | STORAGE
            CREATE OR REPLACE FUNCTION f() RETURNS int AS $$ $$      | FUNCTION
            SELECT interval '1-2' year to month                      | range of fields
            CREATE TABLE t (a interval day)                          | range of fields
            SELECT ROW(a, b) OVERLAPS (c, d) FROM t                  | OVERLAPS
            SELECT * FROM t WHERE (a, b) OVERLAPS ROW(c, d)          | OVERLAPS
            SELECT * FROM f('x') AS r (a int, b text)                | column definition list
            SELECT * FROM f(1) r (a varchar(3))                      | column definition list
            SELECT * FROM f(1) AS r ("A" double precision)           | column definition list
            SELECT * FROM f(1) AS (a int)                            | column definition list
            SELECT * FROM f() AS r (a int)                           | column definition list
            UPDATE t SET a[1] = 2                                    | part of a column
            ALTER TABLE t SET (fillfactor = 50)                      | storage parameter
            EXPLAIN EXECUTE p                                        | EXPLAIN of
            LOCK TABLE t                                             | LOCK
            COPY t FROM 'shipments.csv'                              | server-side file
            """)
    void namesUnsupportedFeatures(String text, String feature) {
        assertThatThrownBy(() -> StatementParser.parse(text))
                .hasMessageContaining(feature)
                .extracting(e -> ((SqlException) e).getState())
                .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }
}
