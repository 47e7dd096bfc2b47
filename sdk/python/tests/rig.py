"""A real relay and an empty folder for each test."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

PACKAGE = Path(__file__).parent.parent

SCHEMA = """
CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
"""
ADD = "INSERT INTO item VALUES (?, ?)"


class RelayCase(unittest.TestCase):
    relay_flags = ()

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="circlestore-")))
        command = [os.environ["CIRCLESTORE"], "relay", "--json", "--listen", "127.0.0.1:0", *self.relay_flags]
        relay = self.enterContext(
            subprocess.Popen(
                [*command, "--data", self.folder / "relay"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
        )
        self.addCleanup(relay.kill)
        self.relay = relay
        self.url = json.loads(relay.stdout.readline())["url"]
        self.store = {"relays": [self.url], "schema": SCHEMA, "user": "Ada"}
