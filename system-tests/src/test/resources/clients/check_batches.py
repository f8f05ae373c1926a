"""Sends 40 UPDATEs between BEGIN and COMMIT, with a failure at each index in turn and then with none.

Usage: check_batches.py CLIENT_NAME URL OBSERVER_URL
"""

import asyncio
import logging
import sys
from collections.abc import Callable, Iterator

import asyncpg
import psycopg
import sqlalchemy.orm
from psycopg import pq

CLIENT_NAME, URL, OBSERVER_URL = sys.argv[1:]
STATEMENT_COUNT = 40
UPDATE = "UPDATE shipments SET dock = {}, version = version + 1 WHERE id = {}"

Rows = Iterator[tuple[int, int]]
BatchSender = Callable[[Rows], None]


class ApplicationError(Exception):
    pass


class LibpqError(Exception):
    def __init__(self, sqlstate: str) -> None:
        self.sqlstate = sqlstate


def generate_rows(failing_index: int | None, fails_in_client: bool) -> Rows:
    """Yields docks and shipment ids. Dock 0 violates a CHECK constraint."""
    for index in range(STATEMENT_COUNT):
        if index == failing_index and fails_in_client:
            raise ApplicationError
        yield 0 if index == failing_index else 1, index + 1


def connect_sqlalchemy() -> BatchSender:
    engine = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))

    def send_batch(rows: Rows) -> None:
        try:
            with sqlalchemy.orm.Session(engine) as session, session.begin():
                for dock, shipment_id in rows:
                    session.execute(sqlalchemy.text(UPDATE.format(":dock", ":id")), {"dock": dock, "id": shipment_id})
        except sqlalchemy.exc.DBAPIError as error:
            raise error.orig from error

    return send_batch


def connect_executemany() -> BatchSender:
    connection = psycopg.connect(URL, autocommit=True)

    def send_batch(rows: Rows) -> None:
        with connection.transaction():
            connection.cursor().executemany(UPDATE.format("%s", "%s"), rows)

    return send_batch


def connect_pipeline() -> BatchSender:
    connection = psycopg.connect(URL, autocommit=True)

    def send_batch(rows: Rows) -> None:
        with connection.transaction(), connection.pipeline():
            for row in rows:
                connection.execute(UPDATE.format("%s", "%s"), row)

    return send_batch


def connect_libpq_flush() -> BatchSender:
    """Reads the result of each write after a Flush, and sends one Sync at the end."""
    connection = pq.PGconn.connect(URL.encode())

    def execute_with_flush(sql: str) -> None:
        connection.send_query_params(sql.encode(), None)
        connection.send_flush_request()
        result = connection.get_result()
        assert connection.get_result() is None
        if result.status == pq.ExecStatus.FATAL_ERROR:
            raise LibpqError(result.error_field(pq.DiagnosticField.SQLSTATE).decode())
        assert result.command_status == b"UPDATE 1", result.command_status

    def send_batch(rows: Rows) -> None:
        ending = b"ROLLBACK"
        connection.exec_(b"BEGIN")
        connection.enter_pipeline_mode()
        try:
            for row in rows:
                execute_with_flush(UPDATE.format(*row))
            ending = b"COMMIT"
        finally:
            connection.pipeline_sync()
            assert connection.get_result().status == pq.ExecStatus.PIPELINE_SYNC
            connection.exit_pipeline_mode()
            assert connection.exec_(ending).command_status == ending

    return send_batch


def connect_asyncpg() -> BatchSender:
    runner = asyncio.Runner()
    connection = runner.run(asyncpg.connect(URL))

    async def send_batch(rows: Rows) -> None:
        async with connection.transaction():
            for row in rows:
                await connection.execute(UPDATE.format("$1", "$2"), *row)

    return lambda rows: runner.run(send_batch(rows))


def check_batches(send_batch: BatchSender) -> None:
    with psycopg.connect(OBSERVER_URL, autocommit=True) as observer:
        for fails_in_client in (True, False):
            for failing_index in range(STATEMENT_COUNT):
                try:
                    send_batch(generate_rows(failing_index, fails_in_client))
                except ApplicationError:
                    assert fails_in_client
                except (psycopg.Error, asyncpg.PostgresError, LibpqError) as error:
                    assert not fails_in_client and error.sqlstate == "23514", f"index {failing_index}: {error!r}"
                else:
                    raise AssertionError(f"the batch that fails at index {failing_index} succeeded")
                [update_count] = observer.execute("SELECT sum(version) FROM shipments").fetchone()
                assert update_count == 0, f"{update_count} UPDATEs stayed after a failure at index {failing_index}"
    send_batch(generate_rows(None, False))


if __name__ == "__main__":
    # psycopg warns of each aborted pipeline.
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    check_batches({
        "sqlalchemy": connect_sqlalchemy,
        "executemany": connect_executemany,
        "pipeline": connect_pipeline,
        "libpq_flush": connect_libpq_flush,
        "asyncpg": connect_asyncpg,
    }[CLIENT_NAME]())
