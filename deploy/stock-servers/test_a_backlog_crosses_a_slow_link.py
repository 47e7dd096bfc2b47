#!/usr/bin/env python3
"""After an outage of PostgreSQL, a backlog of 5 MB is archived over a link of 500 kB/s.

--control: a fast link.
"""

import signal
import sys

from link import slow_link
from rig import Servers, eventually, judge, within

BYTES_A_SECOND = 500_000_000 if "--control" in sys.argv else 500_000


def is_archived(servers: Servers) -> bool:
    postgres = servers.start_postgres()
    servers.start_etcd()
    servers.start_relay_and_store(slow_link(servers.postgres_port, BYTES_A_SECOND))
    postgres.send_signal(signal.SIGINT)
    postgres.wait()
    for _ in range(50):
        servers.write()
    eventually("the writes are saved", lambda: servers.device("sync"))
    servers.start_postgres()
    return within(60, lambda: servers.archived_records() > 50)


judge(is_archived, "the backlog is not archived after six times as long as the link needs")
