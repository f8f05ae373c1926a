"""Applies an UPDATE exactly once, even if its acknowledgment is lost. Usage: python safe_retry.py URL.

This form needs a direct connection, which it declares with tidemark.pooled. With a connection pool or a pooler, set the id inside BEGIN, as SafeRetry.java does.
"""

import sys
import time
import uuid

import psycopg

MAX_ATTEMPTS = 10
RETRY_DELAY_SECONDS = 0.5
# A lost connection, a conflict or unknown outcome, overload, or a node that is stopping or starting.
TRANSIENT_SQLSTATE_PREFIXES = ("08", "40", "53000", "53300", "57P")
# An earlier attempt has committed, but its result rows are no longer available.
COMMITTED_SQLSTATE = "TM001"


def deposit_amount(url, request_id, amount):
    """Every attempt carries the same request_id, so at most one of them commits. Returns the row count."""
    for attempt in range(1, MAX_ATTEMPTS + 1):
        try:
            with psycopg.connect(url, autocommit=True, options="-c tidemark.pooled=off") as connection:
                # A later write on this connection would need its own id, or RESET tidemark.request_id before it.
                with connection.pipeline():
                    connection.execute("SELECT set_config('tidemark.request_id', %s, true)", [request_id])
                    update = "UPDATE example_accounts SET balance = balance + %s WHERE id = 1"
                    cursor = connection.execute(update, [amount])
                return cursor.rowcount
        except psycopg.DatabaseError as error:
            if error.sqlstate == COMMITTED_SQLSTATE:
                return read_row_count(url, request_id)
            if error.sqlstate is None:
                is_transient = isinstance(error, psycopg.OperationalError)
            else:
                is_transient = error.sqlstate.startswith(TRANSIENT_SQLSTATE_PREFIXES)
            # After the last attempt, SELECT status FROM tidemark.outcome(request_id) settles the outcome.
            if attempt == MAX_ATTEMPTS or not is_transient:
                raise
            time.sleep(RETRY_DELAY_SECONDS)


def read_row_count(url, request_id):
    with psycopg.connect(url, autocommit=True) as connection:
        return connection.execute("SELECT row_count FROM tidemark.outcome(%s)", [request_id]).fetchone()[0]


def main(url):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS example_accounts (id bigint PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO example_accounts VALUES (1, 0) ON CONFLICT DO NOTHING")
    request_id = f"timed:{time.time_ns() // 1_000_000}:{uuid.uuid4()}"
    print("updated rows:", deposit_amount(url, request_id, 100))
    # Sending the same request id again returns the first outcome and changes nothing.
    print("updated rows:", deposit_amount(url, request_id, 100))


if __name__ == "__main__":
    main(sys.argv[1])
