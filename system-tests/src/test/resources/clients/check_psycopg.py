"""Exercises psycopg 3 and SQLAlchemy against the server at the URL in argv[1]."""

import sys
import unittest

import psycopg
import sqlalchemy
from psycopg.types.json import Jsonb

from sample_values import COLUMN_DEFINITIONS, ROW

URL = sys.argv.pop(1)


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect(URL, autocommit=True))
        self.connection.execute("DROP TABLE IF EXISTS items")
        self.connection.execute("CREATE TABLE items (id bigint PRIMARY KEY, name text UNIQUE, details jsonb)")

    def count_items(self):
        return self.connection.execute("SELECT count(*) FROM items").fetchone()[0]

    def test_values_round_trip_in_text_binary_and_copy(self):
        self.connection.execute(f"CREATE TABLE psycopg_values ({COLUMN_DEFINITIONS})")
        for placeholder in ("%s", "%t", "%b"):
            self.connection.execute(f"INSERT INTO psycopg_values VALUES ({', '.join([placeholder] * len(ROW))})", ROW)
        with self.connection.cursor().copy("COPY psycopg_values FROM STDIN") as copy:
            copy.write_row(ROW)
        for is_binary in (False, True):
            self.assertEqual(self.connection.execute("SELECT * FROM psycopg_values", binary=is_binary).fetchall(), [ROW] * 4)

    def test_executemany_and_prepared_updates(self):
        rows = [(index, f"item {index}", Jsonb({"weight": index})) for index in range(50)]
        self.connection.cursor().executemany("INSERT INTO items VALUES (%s, %s, %s)", rows)
        for index in range(10):
            update = "UPDATE items SET details = details || %s WHERE id = ANY (%s) RETURNING details"
            self.assertEqual(self.connection.execute(update, [Jsonb({"seen": True}), [index]]).fetchall(), [({"weight": index, "seen": True},)])

    def test_failed_executemany_writes_nothing(self):
        with self.assertRaises(psycopg.errors.UniqueViolation):
            self.connection.cursor().executemany("INSERT INTO items VALUES (%s, %s)", [(1, "a"), (2, "b"), (3, "a")])
        self.assertEqual(self.count_items(), 0)

    def test_default_transaction_takes_inserts_and_explains_refused_update(self):
        with psycopg.connect(URL) as connection:
            connection.execute("INSERT INTO items VALUES (%s)", [1])
            connection.commit()
            with self.assertRaises(psycopg.errors.ActiveSqlTransaction) as refusal:
                connection.execute("UPDATE items SET name = 'a'")
            self.assertIn("atomic", refusal.exception.diag.message_hint)
            connection.rollback()
            self.assertEqual(connection.execute("SELECT id, name FROM items").fetchall(), [(1, None)])

    def test_sqlalchemy_connects_and_reflects(self):
        engine = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))
        self.addCleanup(engine.dispose)
        with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as connection:
            items = sqlalchemy.table("items", sqlalchemy.column("id"), sqlalchemy.column("name"))
            connection.execute(items.insert(), [{"id": 1, "name": "a"}, {"id": 2, "name": "b"}])
            self.assertEqual(connection.execute(items.update().where(items.c.id == 2).values(name="c")).rowcount, 1)
            inspector = sqlalchemy.inspect(connection)
            self.assertTrue(inspector.has_table("items"))
            self.assertIn("items", inspector.get_table_names())
            reflected = sqlalchemy.Table("items", sqlalchemy.MetaData(), autoload_with=connection)
            self.assertEqual([(column.name, str(column.type)) for column in reflected.columns], [("id", "BIGINT"), ("name", "TEXT"), ("details", "JSONB")])
            self.assertEqual(reflected.primary_key.columns.keys(), ["id"])


if __name__ == "__main__":
    unittest.main()
