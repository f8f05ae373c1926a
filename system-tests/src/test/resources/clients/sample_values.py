"""One Python value for each SQL type, which both Python drivers must send and receive unchanged."""

import datetime
import decimal
import uuid

SAMPLE_VALUES = {
    "boolean": True,
    "smallint": -7,
    "integer": 70000,
    "bigint": 2**62,
    "real": 0.5,
    "double precision": 1e-300,
    "numeric": decimal.Decimal("-12345678901234567890.0100"),
    "text": "it's \\ é 😀",
    "varchar(5)": "abc",
    "uuid": uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    "date": datetime.date(1969, 12, 31),
    "time": datetime.time(23, 59, 59, 5),
    "timestamp": datetime.datetime(2024, 2, 29, 1, 2, 3, 456789),
    "timestamptz": datetime.datetime(2024, 2, 29, 1, 2, 3, tzinfo=datetime.timezone(datetime.timedelta(hours=5))),
    "interval": datetime.timedelta(days=-3, seconds=5, microseconds=6),
    "bytea": b"\x00\xff\\",
    "bigint[]": [1, None, 3],
    "text[]": ["a b", "NULL", ""],
}
ROW = tuple(SAMPLE_VALUES.values())
COLUMN_DEFINITIONS = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(SAMPLE_VALUES))
