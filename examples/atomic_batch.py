"""Commits a batch as one unit or not at all, with BEGIN and COMMIT in atomic mode. Usage: python atomic_batch.py URL."""

import sys

import psycopg

MAX_ATTEMPT_COUNT = 10


def move_pallets(connection: psycopg.Connection, source: str, target: str, count: int) -> None:
    """transaction() sends BEGIN and COMMIT, and ROLLBACK after any exception, including one of the application."""
    update = "UPDATE example_stock SET pallets = pallets + %s WHERE depot = %s"
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        try:
            with connection.transaction():
                connection.cursor().executemany(update, [(count, target), (-count, source)])
            return
        except psycopg.errors.SerializationFailure:
            # After 40001 nothing is written. After a lost connection the outcome is unknown: see safe_retry.py.
            if attempt == MAX_ATTEMPT_COUNT:
                raise


def main(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS example_stock")
        connection.execute("CREATE TABLE example_stock (depot text PRIMARY KEY, pallets int CHECK (pallets >= 0))")
        connection.execute("INSERT INTO example_stock VALUES ('north', 10), ('south', 0)")
        # In production, set it once: ALTER USER dispatch SET tidemark.pipeline_mode = 'atomic'.
        connection.execute("SET tidemark.pipeline_mode = 'atomic'")

        move_pallets(connection, "north", "south", 4)
        try:
            move_pallets(connection, "north", "south", 7)
        except psycopg.errors.CheckViolation:
            print("the second move was refused")
        for depot, pallets in connection.execute("SELECT depot, pallets FROM example_stock ORDER BY depot"):
            print(f"{depot}: {pallets}")


if __name__ == "__main__":
    main(sys.argv[1])
