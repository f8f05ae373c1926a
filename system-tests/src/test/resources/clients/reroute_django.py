"""Django's ORM, with the models that inspectdb writes for the existing schema. See reroute.py."""

import importlib
import io
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, OperationalError, connection, transaction
from django.db.models import Count, F, Sum
from django.test.utils import override_settings
from psycopg.conninfo import conninfo_to_dict

from reroute import TARGET_DEPOT_ID, TRUCK_ID, URL, find_database_error, run_command

PARAMETERS = conninfo_to_dict(URL)
settings.configure(DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql",
    "NAME": PARAMETERS["dbname"], "USER": PARAMETERS["user"], "HOST": PARAMETERS["host"], "PORT": PARAMETERS["port"]}})
django.setup()


def inspect_database(*arguments: str) -> str:
    output = io.StringIO()
    call_command("inspectdb", *arguments, stdout=output)
    return output.getvalue()


with tempfile.TemporaryDirectory() as application_root:
    Path(application_root, "freight").mkdir()
    Path(application_root, "freight", "models.py").write_text(inspect_database())
    sys.path.append(application_root)
    override_settings(INSTALLED_APPS=["freight"]).enable()
    models = importlib.import_module("freight.models")
    call_command("check", "--database=default", stdout=io.StringIO())


def describe_schema() -> None:
    print(inspect_database("--include-views"))
    with connection.cursor() as cursor:
        for table in connection.introspection.table_names(cursor):
            constraints = connection.introspection.get_constraints(cursor, table)
            # PostgreSQL 18 lists NOT NULL as constraints too, which Django ignores.
            print(sorted((name, fields) for name, fields in constraints.items() if not name.endswith("_not_null")))
            print(connection.introspection.get_sequences(cursor, table))


def use_features() -> None:
    shipments = models.Shipments.objects
    with transaction.atomic():
        reroutes = models.Reroutes.objects.bulk_create(
            models.Reroutes(shipment_id=index, from_depot_id=1, to_depot_id=2) for index in range(1, 6))
        print([models.Reroutes.objects.get(pk=reroute.pk).shipment_id for reroute in reroutes])
        try:
            with transaction.atomic():
                models.Depots.objects.create(id=4, code="NOR", name="second north", is_open=True)
        except IntegrityError as error:
            print(find_database_error(error).diag.constraint_name)
        locked = list(shipments.select_for_update().filter(id__lte=3))
        for shipment in locked:
            shipment.details = {"fragile": False}
        print(shipments.bulk_update(locked, ["details"]), shipments.filter(id=40).delete())
        print(models.Depots.objects.update_or_create(id=3, defaults={"name": "far west"})[1])
        print(shipments.filter(truck_id=2, status__icontains="NE").update(dock=F("dock") + 1))
        print([shipment.id for shipment in shipments.filter(eta__year=2027).order_by("id").iterator(chunk_size=7)])
    print(shipments.filter(details__fragile=True).count(), models.Depots.objects.get(id=3).name)
    print(list(shipments.values("truck_id").annotate(Count("id"), Sum("weight")).order_by("truck_id")))
    print(sum(shipment.dock for shipment in shipments.iterator(chunk_size=7)))


def reroute(get_dock: Callable[[int], int], after_read: Callable[[], None]) -> None:
    with transaction.atomic():
        shipments = list(models.Shipments.objects.filter(truck_id=TRUCK_ID).order_by("id"))
        after_read()
        for shipment in shipments:
            models.Reroutes.objects.create(shipment_id=shipment.id, from_depot_id=shipment.depot_id, to_depot_id=TARGET_DEPOT_ID)
            shipment.depot_id = TARGET_DEPOT_ID
            shipment.dock = get_dock(shipment.id)
            shipment.version += 1
            shipment.save()


if __name__ == "__main__":
    run_command(describe_schema, use_features, reroute, OperationalError)
