"""A slow link to a port of this machine."""

import socket
import threading
import time
from contextlib import suppress


def slow_link(port: int, bytes_a_second: int) -> int:
    """Returns a port that leads to the given one. All its connections share that rate, in each direction."""
    listener, turns = socket.create_server(("127.0.0.1", 0)), [threading.Lock(), threading.Lock()]

    def copy_slowly(source: socket.socket, sink: socket.socket, direction: int) -> None:
        with suppress(OSError):
            while data := source.recv(16384):
                sink.sendall(data)
                with turns[direction]:
                    time.sleep(len(data) / bytes_a_second)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def forward() -> None:
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for ends in [(near, far, 0), (far, near, 1)]:
                threading.Thread(target=copy_slowly, args=ends, daemon=True).start()

    threading.Thread(target=forward, daemon=True).start()
    return int(listener.getsockname()[1])
