"""Exercises asyncpg against the server at the URL in argv[1]."""

import sys
import unittest
from contextlib import asynccontextmanager
from decimal import Decimal

import asyncpg

from sample_values import COLUMN_DEFINITIONS, ROW

URL = sys.argv.pop(1)


@asynccontextmanager
async def begin_request(connection, request_id):
    async with connection.transaction():
        await connection.execute("SELECT set_config('tidemark.request_id', $1, true)", request_id)
        yield


class AsyncpgTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.pool = await self.enterAsyncContext(asyncpg.create_pool(URL, min_size=1, max_size=2))
        await self.pool.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id int PRIMARY KEY, weight numeric)")
        await self.pool.executemany("INSERT INTO parcels VALUES ($1, $2)", [(index, index) for index in range(100)])

    async def test_values_round_trip_in_parameters_and_binary_copy(self):
        await self.pool.execute(f"CREATE TABLE asyncpg_values ({COLUMN_DEFINITIONS})")
        placeholders = ", ".join(f"${number}" for number in range(1, len(ROW) + 1))
        await self.pool.execute(f"INSERT INTO asyncpg_values VALUES ({placeholders})", *ROW)
        await self.pool.copy_records_to_table("asyncpg_values", records=[ROW])
        self.assertEqual([tuple(record) for record in await self.pool.fetch("SELECT * FROM asyncpg_values")], [ROW] * 2)

    async def test_parameter_types_are_inferred(self):
        async with self.pool.acquire() as connection:
            statement = await connection.prepare("UPDATE parcels SET weight = weight + $1 WHERE id = ANY ($2) AND now() > $3")
            self.assertEqual([parameter.name for parameter in statement.get_parameters()], ["numeric", "int4[]", "timestamptz"])
        self.assertEqual(await self.pool.execute("DELETE FROM parcels WHERE id = ANY ($1) OR weight > $2", [1, 2], 97), "DELETE 4")

    async def test_committed_write_is_recognized_after_its_table_is_dropped(self):
        create = f"CREATE TABLE resubmitted ({COLUMN_DEFINITIONS}, rounded numeric(4, 1))"
        placeholders = ", ".join(f"${number}" for number in range(1, len(ROW) + 2))
        insert = f"INSERT INTO resubmitted VALUES ({placeholders})"
        row = (*ROW, Decimal("1.25"))

        async def submit_request(request_id):
            async with begin_request(connection, request_id):
                await connection.execute("SAVEPOINT undone")
                await connection.execute(insert.lower(), *row)
                await connection.execute("ROLLBACK TO undone")
                self.assertEqual(await connection.execute(insert, *row), "INSERT 0 1")

        async def submit_returning(request_id):
            async with begin_request(connection, request_id):
                self.assertEqual(await connection.fetchval(insert + " RETURNING 7", *row), 7)

        async with self.pool.acquire() as connection:
            await connection.execute(create)
            await submit_request("first")
            await submit_returning("first returning")
            await connection.execute("DROP TABLE resubmitted")
            await connection.reload_schema_state()
            await submit_request("first")
            with self.assertRaisesRegex(asyncpg.PostgresError, "is already committed"):
                await submit_returning("first returning")

            await connection.execute(create)
            await submit_request("second")
            with self.assertRaises(asyncpg.InvalidCachedStatementError):
                await submit_returning("second returning")
            await submit_returning("second returning")
            self.assertEqual(await connection.fetchval("SELECT count(*) FROM resubmitted"), 2)

    async def test_cursor_reads_in_batches(self):
        async with self.pool.acquire() as connection, connection.transaction():
            ids = [record["id"] async for record in connection.cursor("SELECT id FROM parcels ORDER BY id", prefetch=7)]
        self.assertEqual(ids, list(range(100)))

    async def test_cursor_reads_the_state_at_its_opening(self):
        async with self.pool.acquire() as connection:
            await connection.execute("SET tidemark.pipeline_mode = atomic")
            async with connection.transaction():
                cursors = []
                for write in ("INSERT INTO parcels VALUES (100, 0)", "DELETE FROM parcels WHERE id > 9", "TRUNCATE parcels"):
                    cursors.append(await connection.cursor("SELECT id FROM parcels"))
                    await connection.execute(write)
                self.assertEqual([len(await cursor.fetch(200)) for cursor in cursors], [100, 101, 10])

    async def test_cursor_outlasts_an_error_in_a_later_savepoint(self):
        async with self.pool.acquire() as connection, connection.transaction():
            cursor = await connection.cursor("SELECT id FROM parcels")
            with self.assertRaises(asyncpg.DivisionByZeroError):
                async with connection.transaction():
                    await connection.execute("SELECT 1 / id FROM parcels")
            self.assertEqual(len(await cursor.fetch(200)), 100)

    async def test_error_of_a_cursor_fails_only_its_fetch(self):
        async with self.pool.acquire() as connection:
            await connection.execute("SET tidemark.pipeline_mode = atomic")
            for parcel_id, clause in ((100, ""), (101, "FOR UPDATE")):
                async with connection.transaction():
                    await connection.execute("INSERT INTO parcels VALUES ($1, 0)", parcel_id)
                    cursor = await connection.cursor(f"SELECT 1 / id FROM parcels {clause}")
                    with self.assertRaises(asyncpg.DivisionByZeroError):
                        async with connection.transaction():
                            await cursor.fetch(200)
            self.assertEqual(await connection.fetchval("SELECT count(*) FROM parcels"), 102)

    async def test_errors_have_their_class(self):
        with self.assertRaises(asyncpg.UniqueViolationError):
            await self.pool.execute("INSERT INTO parcels VALUES ($1, 0)", 5)
        self.assertEqual(await self.pool.fetchval("SELECT count(*) FROM parcels"), 100)


if __name__ == "__main__":
    unittest.main()
