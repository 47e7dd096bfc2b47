#!/usr/bin/env python3
"""P44, P67: only a write into a circle that is reloading may be refused, and with no relay apps go on committing.

Ben runs `reload`, and his network goes down during the sync that follows. His device shows the store's rows, but refuses every write to it as `StoreReloading`
for as long as he is offline. The documents give that error only for a new device and after a restore. With --control he does not run `reload`.
"""
import socket
import threading

from rig import CONTROL, play


def failing_link(rig, budget):
    """A proxy that passes so many bytes to the device, and then no more."""
    server, left = socket.create_server(("127.0.0.1", 0)), [budget]

    def carry(source, sink, counts):
        try:
            while left[0] > 0 and (piece := source.recv(16384)):
                left[0] -= len(piece) * counts
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", rig.port))
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"ws://127.0.0.1:{server.getsockname()[1]}"


def story(rig):
    rig.relay()
    rig.store("CREATE TABLE supply (id TEXT PRIMARY KEY, body TEXT);", "ada", "ben")
    for i in range(10):
        rig.run("ada", "sql", f"INSERT INTO supply VALUES ('s{i}', hex(randomblob(100000)))")
    rig.sync("ada", "ben")
    rig.run("ben", "relays", failing_link(rig, 300_000))
    if not CONTROL:
        rig.run("ben", "reload")
    rig.attempt("ben", "sync", "--timeout", 5)
    assert rig.run("ben", "sql", "SELECT count(*) AS n FROM supply")["rows"] == [{"n": 10}]
    error = rig.attempt("ben", "sql", "INSERT INTO supply VALUES ('gloves', 'two boxes')").get("error")
    return not error, f"BROKEN: the device shows the store's 10 rows, and refuses an offline write to it as {error}" if error else "kept: the write was committed"


play(story)
