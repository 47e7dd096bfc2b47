#!/usr/bin/env python3
"""A burst takes a stock etcd past its quota while PostgreSQL is down. It takes writes again once all is archived.

--control: the quota is far above the relay's limit.
"""

import signal
import sys

from rig import Servers, eventually, judge, within

LIMIT = 16 << 20
QUOTA = 16 * LIMIT if "--control" in sys.argv else LIMIT


def takes_writes_again(servers: Servers) -> bool:
    postgres = servers.start_postgres()
    servers.start_etcd(f"--quota-backend-bytes={QUOTA}", "--auto-compaction-retention=5s")
    servers.start_relay_and_store(servers.postgres_port, f"--etcd-limit-bytes={LIMIT}", "--etcd-retention-ms=1000")
    postgres.send_signal(signal.SIGINT)
    postgres.wait()
    for _ in range(200):
        servers.write()
    servers.device("sync", "--timeout=10")
    eventually("etcd is full", lambda: servers.metric("cluster_writes_wait") == 1)
    servers.write()
    servers.start_postgres()
    return within(60, lambda: servers.device("sync", "--timeout=10"))


judge(takes_writes_again, "no write is saved a minute after PostgreSQL has returned")
