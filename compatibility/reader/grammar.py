"""Encodes and decodes values by the `types` blocks of the protocol's pages.

A record is a dict, or a tuple if its fields have no names. A variant is a (name, content) pair.
"""

import re
import struct
from pathlib import Path

PAGES = sorted((Path(__file__).parents[1] / "protocol").glob("protocol*.md"))
BITS = {"uint": 64, "uint32": 32, "uint16": 16}


class Undecodable(Exception):
    pass


def read_grammar():
    """Each type's expression, or each variant's (name, expression) by its number."""
    types = {}
    for page in PAGES:
        for block in re.findall(r"```types\n(.*?)```", page.read_text(), re.DOTALL):
            for line in block.splitlines():
                if variant := re.fullmatch(r"  (\d+) (\w+) ?(.*)", line):
                    variants = types[next(reversed(types))]
                    assert int(variant[1]) > max(variants, default=-1), line
                    variants[int(variant[1])] = variant[2], variant[3] or "()"
                else:
                    name, expression = line.split(" =")
                    assert name not in types, name
                    types[name] = expression.strip() or {}
    return types


TYPES = read_grammar()


def fields(expression):
    """The (name, type) of each field of a record. The name is None in a tuple."""
    found, depth, start = [], 0, 1
    for index, character in enumerate(expression):
        depth += (character in "([") - (character in ")]")
        if (character == "," and depth == 1) or depth == 0:
            found.append(re.fullmatch(r"(?:(\w+): )?(.*)", expression[start:index].strip()).groups())
            start = index + 1
    return [(name, kind) for name, kind in found if kind not in ("", "...")]


def uint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + uint(number >> 7)


def encode(kind, value):
    if isinstance(kind, dict):
        (number,) = [number for number, (name, _) in kind.items() if name == value[0]]
        return uint(number) + encode(kind[number][1], value[1])
    if kind in TYPES:
        return encode(TYPES[kind], value)
    if kind.endswith("?"):
        return b"\0" if value is None else b"\1" + encode(kind[:-1], value)
    if kind.startswith("["):
        return uint(len(value)) + b"".join(encode(kind[1:-1], item) for item in value)
    if kind.startswith("("):
        return b"".join(encode(of, value[name or index]) for index, (name, of) in enumerate(fields(kind)))
    if kind.startswith("bytes["):
        assert len(value) == int(kind[6:-1])
        return value
    if kind in BITS:
        return uint(value)
    match kind:
        case "int":
            return uint(2 * value if value >= 0 else -2 * value - 1)
        case "byte" | "bool":
            return bytes([value])
        case "real":
            return struct.pack("<d", value)
        case "bytes":
            return uint(len(value)) + value
        case "text":
            return encode("bytes", value.encode())
    raise KeyError(kind)


class Cursor:
    """Some bytes, and how many have been read."""

    def __init__(self, data):
        self.data, self.at = data, 0

    def has_more(self):
        return self.at < len(self.data)

    def take(self, count):
        if self.at + count > len(self.data):
            raise Undecodable("the bytes end early")
        self.at += count
        return self.data[self.at - count : self.at]

    def below(self, limit):
        number = shift = 0
        while True:
            (byte,) = self.take(1)
            number |= (byte & 127) << shift
            shift += 7
            if number >= limit:
                raise Undecodable("a number is too large")
            if byte < 128:
                return number

    def read(self, kind):
        if isinstance(kind, dict):
            number = self.read("uint32")
            if number not in kind:
                raise Undecodable(f"no variant has the number {number}")
            name, content = kind[number]
            return name, self.read(content)
        if kind in TYPES:
            return self.read(TYPES[kind])
        if kind.endswith("?"):
            return self.read(kind[:-1]) if self.read("bool") else None
        if kind.startswith("["):
            return [self.read(kind[1:-1]) for _ in range(self.read("uint"))]
        if kind.startswith("("):
            values = [(name, self.read(of)) for name, of in fields(kind)]
            return dict(values) if values and values[0][0] else tuple(value for _, value in values)
        if kind.startswith("bytes["):
            return self.take(int(kind[6:-1]))
        if kind in BITS:
            return self.below(1 << BITS[kind])
        match kind:
            case "int":
                number = self.read("uint")
                return number >> 1 ^ -(number & 1)
            case "byte":
                return self.take(1)[0]
            case "bool":
                return bool(self.below(2))
            case "real":
                return struct.unpack("<d", self.take(8))[0]
            case "bytes":
                return self.take(self.read("uint"))
            case "text":
                return self.read("bytes").decode()
        raise KeyError(kind)


def decode(kind, data):
    cursor = Cursor(data)
    value = cursor.read(kind)
    if cursor.has_more():
        raise Undecodable(f"bytes follow the end of a {kind}")
    return value
