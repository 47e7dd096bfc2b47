#!/usr/bin/env python3
"""What a failed `move` or `restore` has copied of a store is listed, and goes when the store is deleted."""

import json
import os
import sqlite3
import subprocess
from contextlib import closing

from rig import PROGRAM, Servers, eventually, free_port, judge, within


def listed(servers: Servers, *logs: str) -> set[str]:
    done = subprocess.run([PROGRAM, "--json", "stores", "list", *logs], cwd=servers.folder, capture_output=True, check=True)
    return {it["store"] for it in json.loads(done.stdout)["stores"]}


def delete(servers: Servers, stores: set[str], *logs: str) -> bool:
    steps = [["suspend"], ["delete", "--yes"]]
    return all(servers.run("stores", *step, store, *logs) for store in stores for step in steps)


def fill_the_old_relay(servers: Servers) -> None:
    """Two stores with a photo each. A record of the second is damaged."""
    address = f"127.0.0.1:{free_port()}"
    relay = servers.start("old", PROGRAM, "relay", "--data=old", "--listen", address)
    (servers.folder / "photo").write_bytes(os.urandom(600_000))
    init = ["init", f"--relay=ws://{address}", "--schema=schema.sql", "--user=ada"]
    eventually("a store is founded", lambda: servers.run("-C", "sound", *init))
    assert servers.run("-C", "damaged", *init)
    for name, size in [("sound", 1), ("damaged", 20_000)]:
        put = [str(PROGRAM), "--json", "-C", name, "file", "put", "photo"]
        photo = json.loads(subprocess.run(put, cwd=servers.folder, capture_output=True, check=True).stdout)["file"]
        assert servers.run("-C", name, "sql", f"INSERT INTO note (body) VALUES ('{photo}'), (randomblob({size}))")
        assert servers.run("-C", name, "sync")
    relay.terminate()
    relay.wait()
    with closing(sqlite3.connect(servers.folder / "old/log.sqlite")) as log, log:
        key, record = log.execute("SELECT key, record FROM records ORDER BY length(record) DESC").fetchone()
        log.execute("UPDATE records SET record = ? WHERE key = ?", (record[:5000] + bytes(16) + record[5016:], key))


def is_erased(servers: Servers) -> bool:
    servers.start_postgres()
    servers.start_etcd()
    servers.start_relay_and_store(servers.postgres_port)
    cluster = ["--etcd", servers.etcd_url, f"--postgres=postgresql://postgres@127.0.0.1:{servers.postgres_port}/postgres"]
    others = listed(servers, *cluster)
    fill_the_old_relay(servers)
    stores = listed(servers, "--data=old")

    assert not servers.run("restore", "old", "--data=new")
    servers.start("new", PROGRAM, "relay", "--data=new", "--mirror=mirror", f"--listen=127.0.0.1:{free_port()}")
    if listed(servers, "--data=new") != stores or not delete(servers, stores, "--data=new"):
        return False

    assert not servers.run("move", "old", *cluster)
    assert servers.count("chunks") > 0
    if listed(servers, *cluster) != stores | others:
        return False
    assert delete(servers, stores, "--data=old")
    assert servers.run("move", "old", *cluster)
    is_gone = within(60, lambda: listed(servers, *cluster) == others and not listed(servers, "--data=new"))
    with closing(sqlite3.connect(servers.folder / "new/chunk_store.sqlite")) as chunks:
        return is_gone and servers.count("chunks") == 0 and not chunks.execute("SELECT 1 FROM uploads").fetchall()


judge(is_erased, "part of a store is not listed, or outlasts its deletion")
