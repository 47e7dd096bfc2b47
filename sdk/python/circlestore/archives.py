"""Jobs on archives. The core takes one short step at a time, so the app's own calls get their turns in between."""

from collections.abc import Callable

from .feed import _plain
from .generated import circlestore_uniffi as core
from .values import Row

OnProgress = Callable[[int, int], None]
"""Told how many rows have been handled, and of how many. Like `on_event`, it must not use a blocking device."""


async def finish(job: core.CoreArchiveJob, on_progress: OnProgress | None) -> core.ArchiveStep:
    """Takes all of a job's steps, and returns the last."""
    told = 0
    while not (step := await job.advance()).ended:
        if on_progress and step.done != told:
            on_progress(told := step.done, step.total)
    return step


def as_rows(found: core.Rows) -> list[Row]:
    return [dict(zip(found.keys, map(_plain, row), strict=True)) for row in found.rows]
