#!/usr/bin/env python3
"""After an outage of PostgreSQL, one large write in each of 20 stores is archived over a link of 500 kB/s."""

import signal

from link import slow_link
from rig import Servers, eventually, judge, within

STORES = 20


def is_archived(servers: Servers) -> bool:
    postgres = servers.start_postgres()
    servers.start_etcd()
    relay = servers.start_relay_and_store(slow_link(servers.postgres_port, 500_000))
    init = ["init", f"--relay=ws://127.0.0.1:{servers.relay_port}", "--schema=schema.sql", "--user=ada"]
    for number in range(STORES):
        assert servers.run("-C", f"store-{number}", *init)
    eventually("they are archived", lambda: servers.count("archived WHERE position > 0") > STORES)
    postgres.send_signal(signal.SIGINT)
    postgres.wait()
    write = "INSERT INTO note (body) VALUES (randomblob(1900000))"
    for number in range(STORES):
        assert servers.run("-C", f"store-{number}", "sql", "--wait=verdict", write)
    # Paused, so that every store is due at once.
    relay.send_signal(signal.SIGSTOP)
    try:
        servers.start_postgres()
        eventually("PostgreSQL is back", lambda: servers.archived_records() > 0)
    finally:
        relay.send_signal(signal.SIGCONT)
    return within(300, lambda: servers.count("records WHERE length(record) > 1000000") == STORES)


judge(is_archived, "the backlog is not archived after four times as long as the link needs")
