"""Awaiting the native module's calls. Its side is `circlestore-python/src/awaiting.rs`."""

import asyncio
import weakref
from typing import Any

from .generated import native


class _Waiters:
    """The calls that one event loop is waiting for, by their ids."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.wakeups = native.Wakeups()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.wakeups.fileno(), self._wake)

    def _wake(self) -> None:
        for number in self.wakeups.take():
            if (future := self.futures.get(number)) and not future.done():
                future.set_result(None)


_waiters_of_loops = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters]()


async def outcome_of(call: Any) -> Any:
    loop = asyncio.get_running_loop()
    if (waiters := _waiters_of_loops.get(loop)) is None:
        waiters = _waiters_of_loops[loop] = _Waiters(loop)
    try:
        while (done := call.poll(waiters.wakeups, id(call))) is None:
            woken = waiters.futures[id(call)] = loop.create_future()
            await woken
        return done[0]
    finally:
        waiters.futures.pop(id(call), None)
        call.end()
