"""Circlestore for Python. `Device` blocks, and `circlestore.aio.Device` is the same for asyncio."""

from .blocking import Device, Transaction
from .feed import FeedBatch, FeedChange, FeedColumn, FeedPage, FeedTable
from .generated.circlestore_uniffi import (
    AudienceStatus,
    CirclestoreError,
    Connection,
    Event,
    FileStatus,
    Invitation,
    Log,
    LogEntry,
    LoggedChange,
    LogLevel,
    OutboxItem,
    Problem,
    Retired,
    SignIn,
    Status,
    Undone,
    UserDevice,
    begin_sign_in,
)
from .values import Arrays, Result, Row, Value

# Each name is a subclass, such as `CirclestoreError.DuplicateKey`.
CirclestoreError.name = property(lambda error: type(error).__name__)

__all__ = [
    "Arrays",
    "AudienceStatus",
    "CirclestoreError",
    "Connection",
    "Device",
    "Event",
    "FeedBatch",
    "FeedChange",
    "FeedColumn",
    "FeedPage",
    "FeedTable",
    "FileStatus",
    "Invitation",
    "Log",
    "LogEntry",
    "LogLevel",
    "LoggedChange",
    "OutboxItem",
    "Problem",
    "Result",
    "Retired",
    "Row",
    "SignIn",
    "Status",
    "Transaction",
    "Undone",
    "UserDevice",
    "Value",
    "begin_sign_in",
]
