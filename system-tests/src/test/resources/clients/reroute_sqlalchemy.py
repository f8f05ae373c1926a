"""SQLAlchemy's ORM, with classes that are reflected from the existing schema. See reroute.py."""

from collections.abc import Callable

import sqlalchemy
from sqlalchemy import func, select
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.exc import IntegrityError, OperationalError
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session
from sqlalchemy.schema import CreateIndex, CreateTable

from reroute import TARGET_DEPOT_ID, TRUCK_ID, URL, find_database_error, run_command

ENGINE = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))
BASE = automap_base()
BASE.prepare(autoload_with=ENGINE)
Depot, Shipment, Reroute = BASE.classes.depots, BASE.classes.shipments, BASE.classes.reroutes


def describe_schema() -> None:
    metadata = sqlalchemy.MetaData()
    metadata.reflect(ENGINE, views=True)
    for table in metadata.sorted_tables:
        print(*sorted(line.strip(" ,\t") for line in str(CreateTable(table).compile(ENGINE)).splitlines()), sep="\n")
        print(*sorted(str(CreateIndex(index).compile(ENGINE)) for index in table.indexes), sep="\n")
    inspector = sqlalchemy.inspect(ENGINE)
    print(inspector.get_sequence_names(), inspector.get_view_names(), inspector.get_materialized_view_names())
    print(inspector.get_enums(), inspector.get_domains(), inspector.get_foreign_keys("shipments"))


def use_features() -> None:
    with Session(ENGINE) as session, session.begin():
        reroutes = [Reroute(shipment_id=index, from_depot_id=1, to_depot_id=2) for index in range(1, 6)]
        session.add_all(reroutes)
        session.flush()
        print([session.scalar(select(Reroute.shipment_id).where(Reroute.id == reroute.id)) for reroute in reroutes])
        try:
            with session.begin_nested():
                session.add(Depot(id=4, code="NOR", name="second north"))
        except IntegrityError as error:
            print(find_database_error(error).diag.constraint_name)
        for shipment in session.scalars(select(Shipment).where(Shipment.id <= 3).with_for_update()):
            shipment.details = {"fragile": False}
        session.delete(session.get(Shipment, 40))
        upsert = insert(Depot).values(id=3, code="WES", name="far west")
        session.execute(upsert.on_conflict_do_update(index_elements=["id"], set_={"name": upsert.excluded.name}))
        print(session.execute(sqlalchemy.update(Shipment).where(Shipment.truck_id == 2).values(dock=Shipment.dock + 1)).rowcount)
    with Session(ENGINE) as session:
        print(session.scalar(select(func.count()).where(Shipment.details["fragile"].as_boolean())), session.get(Depot, 3).name)


def reroute(get_dock: Callable[[int], int], after_read: Callable[[], None]) -> None:
    with Session(ENGINE) as session, session.begin():
        shipments = session.scalars(select(Shipment).where(Shipment.truck_id == TRUCK_ID).order_by(Shipment.id)).all()
        after_read()
        for shipment in shipments:
            session.add(Reroute(shipment_id=shipment.id, from_depot_id=shipment.depot_id, to_depot_id=TARGET_DEPOT_ID))
            shipment.depot_id = TARGET_DEPOT_ID
            shipment.dock = get_dock(shipment.id)
            shipment.version += 1
            session.flush()


if __name__ == "__main__":
    run_command(describe_schema, use_features, reroute, OperationalError)
