"""Applies and reverts the migrations of Django's own applications, loads a fixture, and prints the rows."""

import sys
from pathlib import Path
from urllib.parse import parse_qs, urlparse

import django
from django.conf import settings
from django.core.management import call_command

url = urlparse(sys.argv[1])
fixture = str(Path(sys.argv[2]) / "users.json")
settings.configure(
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "HOST": url.hostname,
            "PORT": url.port,
            "NAME": url.path[1:],
            "USER": parse_qs(url.query)["user"][0],
        }
    },
    INSTALLED_APPS=[f"django.contrib.{name}" for name in ("admin", "auth", "contenttypes", "sessions", "sites", "flatpages", "redirects")],
    SECRET_KEY="test",
    SITE_ID=1,
)
django.setup()

from django.contrib.auth.models import Group, User

call_command("migrate", verbosity=0, skip_checks=True)
group = Group.objects.create(name="dispatchers")
for name in ("first", "second"):
    User.objects.create(username=name).groups.add(group)
call_command("migrate", "auth", "0001", verbosity=0, skip_checks=True)
call_command("migrate", verbosity=0, skip_checks=True)
call_command("dumpdata", "auth.group", "auth.user", output=fixture, verbosity=0, skip_checks=True)
call_command("flush", interactive=False, verbosity=0, skip_checks=True)
call_command("loaddata", fixture, verbosity=0, skip_checks=True)
User.objects.create(username="third")
print(list(User.objects.order_by("id").values_list("id", "username", "groups__name")))
call_command("migrate", "contenttypes", "zero", verbosity=0, skip_checks=True)
print("auth_user" in django.db.connection.introspection.table_names())
