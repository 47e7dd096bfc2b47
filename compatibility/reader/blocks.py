"""compatibility/protocol/protocol-rows.md: the blocks of a checkpoint of format 7."""

import itertools
import struct
from collections.abc import Iterator
from typing import Any

from grammar import Cursor, decode

LAYOUTS = ["0000-00-00", "0000-00-00 00:00:00", "0000-00-00T00:00:00Z", "0000-00-00T00:00:00.000Z"]

Value = tuple[str, Any]


def is_of_format_7(blocks: Cursor) -> bool:
    return blocks.data[blocks.at] in (64, 65)


def read_planes(blocks: Cursor) -> list[Cursor]:
    return [Cursor(it) for it in blocks.read("[bytes]")]


def read_series(blocks: Cursor) -> Iterator[int]:
    planes, numbers = read_planes(blocks), []
    start = blocks.read("SeriesStart") if planes else {}
    while planes and planes[0].has_more():
        string = planes[0].take(1)
        while string[-1] >= 128:
            string += planes[len(string)].take(1)
        base = numbers[-1] if start["is_running"] and numbers else start["first"]
        numbers.append((base + decode("int", string) * start["unit"] + 2**63) % 2**64 - 2**63)
    return iter(numbers)


class Column:
    """Gives one column's values in turn."""

    def __init__(self, blocks: Cursor, dictionary: list[Value]) -> None:
        if blocks.read("bool"):
            dictionary.clear()
        self.dictionary, self.recent, self.last_uuid = dictionary, [0] * 4, (0, 0)
        self.tags, self.content = iter(blocks.read("bytes")), Cursor(blocks.read("bytes"))
        self.eights = read_planes(blocks)
        names = ["integers", "lengths", "numbers", "days", "times", "starts", "counters"]
        self.series = {name: read_series(blocks) for name in names}

    def read(self) -> Value:
        tag = next(self.tags)
        if tag == 0:
            return "Null", ()
        if tag == 1:
            return "Integer", next(self.series["integers"])
        if tag in (6, 7):
            digits = f"{next(self.series['starts']):012x}" if tag == 6 else self.uuid_start().hex()
            return "Text", "".join(it + "-" for it in (digits[:8], digits[8:12], digits[12:]) if it)
        if 9 <= tag <= 12:
            return "Text", self.time(LAYOUTS[tag - 9])
        if tag <= 5:
            value, size = self.spelled_out(tag)
            if size > 64:
                return value
            number = len(self.dictionary)
            self.dictionary.append(value)
        elif tag == 8:
            number = next(self.series["numbers"])
        else:
            number = self.recent[tag - 13] if tag < 17 else tag - 17
        self.recent.pop(self.recent.index(number) if number in self.recent else 3)
        self.recent.insert(0, number)
        return self.dictionary[number]

    def time(self, layout: str) -> str:
        day, ms = next(self.series["days"]), next(self.series["times"])
        return layout.replace("0", "{}").format(*f"{day:08}{ms // 3_600_000:02}{ms // 60_000 % 60:02}{ms % 60_000:05}")

    def uuid_start(self) -> bytes:
        start = next(self.series["starts"])
        expected = self.last_uuid[1] + 1 if start == self.last_uuid[0] else 0x7000
        self.last_uuid = start, (next(self.series["counters"]) + expected) % 65536
        return start.to_bytes(6, "big") + self.last_uuid[1].to_bytes(2, "big")

    def spelled_out(self, tag: int) -> tuple[Value, int]:
        if tag in (3, 4):
            content = self.content.take(next(self.series["lengths"]))
            return ("Text", content.decode()) if tag == 3 else ("Blob", content), len(content)
        eight = b"".join(it.take(1) for it in self.eights)
        return (("Real", *struct.unpack("<d", eight)), 8) if tag == 2 else (("Uuid", self.uuid_start() + eight), 16)


def read_block(blocks: Cursor, dictionaries: list[list[Value]]) -> Iterator[tuple[Any, dict[str, Any], list[Any]]]:
    """Each record's section, its shape with the positions of its births and its `Born`, and its values."""
    start = blocks.read("BlockStart")
    shapes = [blocks.read("Shape") for _ in range(start["shapes"])]
    records, births = read_series(blocks), read_series(blocks)
    dictionaries[:] = (dictionaries + [[] for _ in range(start["columns"])])[: start["columns"]]
    columns = [Column(blocks, it) for it in dictionaries]
    for shape in (shapes[it] for it in records):
        unchanged = int.from_bytes(shape["unchanged"], "little")
        values = [None if unchanged >> place & 1 else it.read() for place, it in enumerate(columns)]
        carried = {"births": list(itertools.islice(births, shape["births"]))}
        carried["born"] = values.pop() if start["mark"] == 65 else ("Null", ())
        yield start["section"], shape | carried, values
