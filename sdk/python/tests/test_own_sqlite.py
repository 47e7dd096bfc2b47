"""An app whose process also has Python's own SQLite. It is killed, as a phone's apps are."""

import sqlite3
import subprocess
import sys
from contextlib import closing

from circlestore import Device

from .rig import PACKAGE, RelayCase

BEGINNING = """
import os, sqlite3, subprocess, sys, circlestore
url, folder = sys.argv[1:]
os.chdir(folder)
TABLE = "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)"
def add(database):
    for _ in range(10):
        database.execute("INSERT INTO note (body) VALUES ('x')")
"""

LOOKS = """
ada = circlestore.Device.create("ada", relays=[url], schema=TABLE, user="Ada")
ada.set_online(False)
add(ada)
own = sqlite3.connect("ada/circlestore.db")
own.execute("SELECT count(*) FROM sqlite_schema").fetchall()
own.close()
add(ada)
os._exit(0)
"""

IMPORTS = """
own = sqlite3.connect("app.db", isolation_level=None)
own.execute("PRAGMA journal_mode = WAL")
own.execute(TABLE)
add(own)
circlestore.Device.create_from("ada", relays=[url], database="app.db", user="Ada").close()
look = "import sqlite3; it = sqlite3.connect('app.db'); it.execute('SELECT * FROM note').fetchall(); it.close()"
subprocess.run([sys.executable, "-c", look], check=True)
add(own)
os._exit(0)
"""


class OwnSqlite(RelayCase):
    def run_app(self, code):
        subprocess.run([sys.executable, "-c", BEGINNING + code, self.url, self.folder], cwd=PACKAGE, check=True)

    def test_reading_an_open_devices_file_loses_none_of_its_commits(self):
        self.run_app(LOOKS)
        with Device.open(self.folder / "ada") as ada:
            self.assertEqual(ada.query("SELECT count(*) AS notes FROM note"), [{"notes": 20}])

    def test_importing_an_open_database_loses_none_of_the_apps_commits(self):
        self.run_app(IMPORTS)
        with closing(sqlite3.connect(self.folder / "app.db")) as own:
            self.assertEqual(own.execute("SELECT count(*) FROM note").fetchall(), [(20,)])
