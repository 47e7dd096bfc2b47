#!/usr/bin/env python3
"""After an outage of PostgreSQL, a backlog of 5 MB is archived over a link of 500 kB/s.

--control: a fast link.
"""

import signal
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import Servers, eventually, judge, within

BYTES_A_SECOND = 500_000_000 if "--control" in sys.argv else 500_000


def copy_slowly(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(16384):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_A_SECOND)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def forward(listener: socket.socket, port: int) -> None:
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in [(near, far), (far, near)]:
            threading.Thread(target=copy_slowly, args=ends, daemon=True).start()


def is_archived(servers: Servers) -> bool:
    postgres, link = servers.start_postgres(), socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=forward, args=(link, servers.postgres_port), daemon=True).start()
    servers.start_etcd()
    servers.start_relay_and_store(link.getsockname()[1])
    postgres.send_signal(signal.SIGINT)
    postgres.wait()
    for _ in range(50):
        servers.write()
    eventually("the writes are saved", lambda: servers.device("sync"))
    servers.start_postgres()
    return within(60, lambda: servers.archived_records() > 50)


judge(is_archived, "the backlog is not archived after six times as long as the link needs")
