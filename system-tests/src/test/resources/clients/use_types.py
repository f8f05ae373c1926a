"""Uses the enums and domains of UserTypesTest through psycopg, asyncpg and SQLAlchemy, and prints the results."""

import asyncio
import enum
import sys

import asyncpg
import psycopg
import sqlalchemy as sa
from psycopg.types.enum import EnumInfo, register_enum

URL = sys.argv[1]
Stage = enum.Enum("Stage", "tendered loaded delivered")


def use_psycopg():
    with psycopg.connect(URL) as connection:
        register_enum(EnumInfo.fetch(connection, "stage"), connection, Stage)
        for is_binary, placeholder in ((False, "%t"), (True, "%b")):
            query = f"SELECT id, stage, history FROM loads WHERE stage >= {placeholder} OR stage = ANY ({placeholder}) ORDER BY id"
            print(connection.execute(query, [Stage.delivered, [Stage.tendered]], binary=is_binary).fetchall())
        with connection.cursor().copy("COPY loads (id, stage, history) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "stage", "stage[]"])
            copy.write_row([10, Stage.loaded, [Stage.tendered, None]])
        with connection.cursor().copy("COPY (SELECT stage, history FROM loads WHERE id = 10) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["stage", "stage[]"])
            print(list(copy.rows()))
        for row in ([11, "lost", 1], [11, "loaded", 0]):
            try:
                with connection.transaction(), connection.cursor().copy("COPY loads (id, stage, weight) FROM STDIN") as copy:
                    copy.write_row(row)
            except psycopg.Error as error:
                print(error.sqlstate, error.diag.message_primary)
        connection.rollback()


async def use_asyncpg():
    connection = await asyncpg.connect(URL)
    print(await connection.fetch("SELECT id, stage, history, weight FROM loads WHERE stage > $1 AND stage <> ALL ($2)", "tendered", ["loaded"]))
    await connection.close()


def use_sqlalchemy():
    engine = sa.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))
    metadata = sa.MetaData()
    docks = sa.Table("docks", metadata, sa.Column("side", sa.Enum("north", "east", name="side"), comment="of the depot"), comment="doors")
    metadata.create_all(engine)
    metadata.create_all(engine)
    with engine.begin() as connection:
        connection.execute(docks.insert(), [{"side": "east"}, {"side": "north"}])
        print(connection.scalars(sa.select(docks).order_by(docks.c.side)).all())
    inspector = sa.inspect(engine)
    print(inspector.get_enums(), inspector.get_table_comment("docks"))
    print([(domain["name"], domain["type"], domain["nullable"], domain["default"], len(domain["constraints"])) for domain in inspector.get_domains()])
    print([(column["name"], repr(column["type"])[:6], column["default"], column["comment"]) for column in inspector.get_columns("loads")])
    metadata.drop_all(engine)
    engine.dispose()


use_psycopg()
asyncio.run(use_asyncpg())
use_sqlalchemy()
