"""Commits two UPDATEs as one unit or not at all. Usage: python atomic_batch.py URL."""

import sys

import psycopg


def move_pallets(connection, source, target, count):
    """A pipeline ends with one Sync, and in atomic mode everything before a Sync is one transaction."""
    update = "UPDATE example_stock SET pallets = pallets + %s WHERE depot = %s"
    with connection.pipeline():
        connection.execute(update, [count, target])
        connection.execute(update, [-count, source])


def main(url):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS example_stock")
        connection.execute("CREATE TABLE example_stock (depot text PRIMARY KEY, pallets int CHECK (pallets >= 0))")
        connection.execute("INSERT INTO example_stock VALUES ('north', 10), ('south', 0)")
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
