"""The command line that the Python ORMs' programs share. Framework.java describes the commands.

URL describe                    prints the schema as the ORM sees it
URL features                    prints the results of the ORM's other common operations
URL reroute LAST_DOCK [SQL]     moves truck 1 to depot 2; another session runs SQL after the first attempt has read
"""

import sys
from collections.abc import Callable

import psycopg

URL = sys.argv[1]
TRUCK_ID = 1
TARGET_DEPOT_ID = 2
LAST_SHIPMENT_ID = 20
DEFAULT_DOCK = 7
MAX_ATTEMPT_COUNT = 3

Reroute = Callable[[Callable[[int], int], Callable[[], None]], None]


def find_database_error(error: BaseException) -> psycopg.Error:
    cause: BaseException | None = error
    while cause is not None:
        if isinstance(cause, psycopg.Error):
            return cause
        cause = cause.__cause__
    raise error


def run_with_retries(reroute: Reroute, conflict_class: type[Exception], last_dock: int, concurrent_statements: list[str]) -> str:
    def get_dock(shipment_id: int) -> int:
        return last_dock if shipment_id == LAST_SHIPMENT_ID else DEFAULT_DOCK

    def run_concurrent_statement() -> None:
        if concurrent_statements:
            with psycopg.connect(URL, autocommit=True) as connection:
                connection.execute(concurrent_statements.pop())

    outcomes = []
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            reroute(get_dock, run_concurrent_statement)
            outcomes.append("committed")
        except Exception as error:
            outcomes.append(str(find_database_error(error).sqlstate))
            assert isinstance(error, conflict_class) == (outcomes[-1] == "40001"), repr(error)
        if outcomes[-1] != "40001":
            break
    return " ".join(outcomes)


def run_command(describe_schema: Callable[[], None], use_features: Callable[[], None], reroute: Reroute, conflict_class: type[Exception]) -> None:
    match sys.argv[2:]:
        case ["describe"]:
            describe_schema()
        case ["features"]:
            use_features()
        case ["reroute", last_dock, *concurrent_statements]:
            print(run_with_retries(reroute, conflict_class, int(last_dock), concurrent_statements))
        case arguments:
            sys.exit(f"unknown arguments {arguments}")
