#!/usr/bin/env python3
"""A relay for real users ends if PostgreSQL has the only copy of the archive, even if that comes up after the relay."""

from rig import PROGRAM, Servers, eventually, judge, within

REAL = "--name=127.0.0.1,relay.example"


def needs_a_second_copy(servers: Servers) -> bool:
    servers.start_etcd()
    logs = ["--etcd", servers.etcd_url, "--postgres", f"postgresql://postgres@127.0.0.1:{servers.postgres_port}/postgres"]
    said = servers.folder / "lone.log"
    lone = servers.start("lone", PROGRAM, "relay", "--json", "--data=unused", "--listen=127.0.0.1:0", REAL, *logs)
    eventually("it listens", lambda: "ws://" in said.read_text())
    servers.start_postgres()
    if not within(120, lambda: lone.poll() is not None) or "BadCluster" not in said.read_text():
        return False
    relay = servers.start_relay_and_store(servers.postgres_port, REAL, "--no-mirror", "--allow-create=anyone")
    servers.write()
    return servers.device("sync") and relay.poll() is None


judge(needs_a_second_copy, "a relay serves real users from one PostgreSQL disk unasked, or refuses although it was asked")
