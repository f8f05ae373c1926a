"""Generates and applies two Alembic revisions in a directory, reverts one, and prints the rows."""

import sys
from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.config import Config

url = sys.argv[1].replace("postgresql:", "postgresql+psycopg:")
directory = Path(sys.argv[2])


def define_tables(has_prices):
    metadata = sa.MetaData()
    sa.Table(
        "carriers",
        metadata,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(40), nullable=False, unique=True),
        sa.Column("rate", sa.Integer if has_prices else sa.Numeric(5, 2)),
    )
    sa.Table(
        "tenders",
        metadata,
        sa.Column("id", sa.BigInteger, sa.Identity(start=100), primary_key=True),
        sa.Column("carrier_id", sa.ForeignKey("carriers.id", ondelete="CASCADE"), index=True),
        sa.Column("status", sa.Enum("open", "won", name="tender_status"), server_default="open", comment="prices" if has_prices else "bids"),
        *([sa.Column("price", sa.Integer, nullable=False, server_default="150")] if has_prices else []),
    )
    return metadata


def apply_revision(metadata):
    config.attributes["metadata"] = metadata
    command.revision(config, autogenerate=True)
    command.upgrade(config, "head")
    command.check(config)


def print_rows():
    with engine.connect() as connection:
        rows = connection.exec_driver_sql("SELECT t.*, rate::text FROM tenders t JOIN carriers c ON c.id = carrier_id")
        print("rows:", rows.all())


config = Config(directory / "alembic.ini")
command.init(config, str(directory / "revisions"))
environment = directory / "revisions" / "env.py"
environment.write_text(environment.read_text().replace("target_metadata = None", 'target_metadata = config.attributes["metadata"]'))
config = Config(directory / "alembic.ini")
config.set_main_option("sqlalchemy.url", url)
engine = sa.create_engine(url)

apply_revision(define_tables(False))
with engine.begin() as connection:
    connection.exec_driver_sql("INSERT INTO carriers (name, rate) VALUES ('north', 1.6); INSERT INTO tenders (carrier_id) VALUES (1)")
apply_revision(define_tables(True))
print_rows()
command.downgrade(config, "-1")
print_rows()
