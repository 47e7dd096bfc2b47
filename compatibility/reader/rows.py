"""compatibility/protocol/protocol-rows.md: parts, a circle's digest, and the chunks of a checkpoint."""

import struct

import zstandard
from blake3 import blake3
from blocks import LAYOUTS, is_of_format_7, read_block
from grammar import Cursor, decode, encode
from keys import derive, unseal


def read_short_identities(head: int, cursor: Cursor) -> dict:
    runs = []
    while True:
        length = cursor.read("uint32") if head & 16 else 1
        born = None if head & 3 == 1 else {"bytes": cursor.take(8) if head & 3 == 3 else None}
        parents = []
        for _ in range(head >> 2 & 3):
            table, columns, leads_to = cursor.read("(uint32, uint32, uint32)")
            parents.append({"table": table >> 1, "columns": columns, "leads_to": leads_to, "born": {"bytes": cursor.take(8) if table & 1 else None}})
        runs.append((length, {"born": born, "values": [], "parents": parents}))
        if not head & 32:
            return {"changes": runs}
        head = cursor.read("byte")


def read_body(body, is_of_store, format):
    identities, head = None, 0
    if body[0] in (0, 9) and body[2:3] == b"\0" and body[1] >= 128:
        assert format >= 9
        cursor, head = Cursor(body[3:]), body[1]
        identities = cursor.read("Identities") if head == 128 else read_short_identities(head, cursor)
        body = body[:1] + cursor.data[cursor.at :]
    cursor = Cursor(body)
    kind, content = cursor.read("PartBody")
    if kind == "RetiringChanges":
        assert is_of_store and format >= 6
        # They differ only in the store's digest, which this reader does not compute.
        kind = "Changes"
    if kind == "Changes":
        if identities:
            content["identities"] = identities
        if head & 64:
            defaults = Cursor(bytes(6)).read("PartConditions")
            content["terms"] = defaults | {"reads": cursor.read("[Read]")}
        content |= cursor.read("Earlier") if cursor.has_more() else {"after": []}
        if content["after"]:
            content["losses_seen"] = cursor.read("LossesSeen")
        if cursor.has_more():
            content["terms"] = cursor.read("PartConditions")
        if cursor.has_more():
            content["additions"] = cursor.read("Additions")
        if cursor.has_more():
            content["handovers"] = cursor.read("Handovers")
            content["carried_over"] = cursor.read("CarriedOver")
            content["seen"] = cursor.read("Seen")
        if cursor.has_more():
            content["after_loss"] = cursor.read("AfterLoss")
    assert not cursor.has_more()
    return kind, content


# Those of the recorded sessions, by their ids.
TABLES = "item", "note"


class Audience:
    """The fold of one audience whose tables have their key first, and no other rule."""

    def __init__(self, name):
        self.name, self.rows, self.losses = name, {}, []
        self.records: list[bytes] = []
        # From format 9: the `Born` of each primary key. None stands for zeros.
        self.borns: dict[tuple, bytes | None] = {}

    def fold(self, position, changes, origin: tuple[bytes, bytes] | None = None, format: int = 7, identities: dict | None = None):
        """From format 7, `origin` has the write and its user, under which its deleted rows are filed."""
        rows, borns = dict(self.rows), dict(self.borns)
        named = [it["born"] for count, it in (identities or {}).get("changes", ()) for _ in range(count)]
        for (kind, change), born in zip(changes, named + [None] * len(changes)):
            key = (change["table"], (change.get("key") or change["values"])[0])
            if kind == "Insert" and origin and format >= 9:
                borns[key] = born["bytes"] if born else origin[0]
            if kind == "Insert" and key in rows:
                self.losses.append((position, "DuplicateKey"))
                return
            if kind == "Insert":
                rows[key] = change["values"]
            elif kind == "Delete":
                rows.pop(key, None)
            else:
                # In a circle's table the audience is column 0, and is not among the values.
                updated = dict(change["values"])
                first = int(self.name != "store")
                rows[key] = [updated.get(column, value) for column, value in enumerate(rows[key], first)]
        gone = sorted(self.rows.keys() - rows.keys()) if origin else []
        filed = []
        for key in gone:
            deleted = (key[0], list(enumerate(self.rows[key], int(self.name != "store"))), [], None, position)
            content = encode("(TableId, [(ColumnId, Value)], [(ColumnId, Value)], (bool, bool)?, Position)", deleted)
            if format >= 9:
                content += encode("Identity", {"born": {"bytes": borns.pop(key, None)}, "values": [], "parents": []})
            filed.append((TABLES[key[0]], "delete", content))
        if format == 8:
            filed += sorted(("", "vacated", self.vacated(position, key[0], self.rows[key])) for key in gone)
        for ordinal, (table, kind, content) in enumerate(filed):
            record = (position, ordinal, *origin, position, table, kind, ("Blob", content))
            self.records.append(b"d" + encode("(Position, uint, WriteId, UserId, Position, text, text, Value)", record))
        self.rows, self.borns = rows, borns

    def vacated(self, position: int, table: int, values: list[tuple[str, object]]) -> bytes:
        """The record of a deleted row's key. That is text, has the binary collation, and has never passed to another row."""
        audience = [] if self.name == "store" else [("Text", self.name)]
        columns = list(enumerate([*audience, *values]))
        key, others = columns[: len(audience) + 1], columns[len(audience) + 1 :]
        start = encode("TableId", table)
        pairs = b"".join(encode("(ColumnId, Value)", it) for it in key)
        trace = b"".join(encode("(ColumnId, uint, Value)", (column, 0, value)) for column, value in key)
        trace += b"".join(encode("(ColumnId, Value)", it) for it in others if it[1][0] != "Null")
        hashes = blake3(start + pairs).digest(8), blake3(start + trace).digest(8)
        return struct.pack(">8sQQ8s16xHH", hashes[0], position, 0, hashes[1], table, key[-1][0])

    def digest_of_circle(self):
        assert not self.losses
        lanes, elements = [0] * 1024, list(self.records)
        for (table, _), values in self.rows.items():
            columns = [it for it in enumerate([("Text", self.name), *values]) if it[1][0] != "Null"]
            elements.append(b"r" + encode("TableId", table) + b"".join(encode("(ColumnId, Value)", it) for it in columns))
        for (table, value), born in self.borns.items():
            if born:
                columns = enumerate([("Text", self.name), value])
                key = encode("TableId", table) + b"".join(encode("(ColumnId, uint, Value)", (id, 0, it)) for id, it in columns)
                version = {"inserted_by": int.from_bytes(born, "little", signed=True), "changed_by": 0, "columns": []}
                elements.append(b"v" + encode("(TableId, bytes, Version)", (65533, key, version)))
        for element in elements:
            terms = struct.unpack("<1024H", blake3(key=blake3(element).digest()).digest(2048))
            lanes = [(lane + term) % 65536 for lane, term in zip(lanes, terms)]
        no_loss = encode("LossLink", {"last": {"position": 0, "length": 0}, "hash": bytes(32)})
        return derive("circlestore 2027-01 digest of an audience", struct.pack("<1024H", *lanes) + no_loss)


def read_earlier_column(tags, data, count):
    integer, time, last_uuid = 0, 0, bytes(16)
    for _ in range(count):
        kind, tag = tags.read("ValueTag")
        match kind:
            case "Null":
                yield kind, ()
            case "Integer":
                integer = (integer + tag["difference"] + 2**63) % 2**64 - 2**63
                yield kind, integer
            case "Real":
                yield kind, data.read("real")
            case "Text":
                yield kind, data.take(tag["length"]).decode()
            case "Blob":
                yield kind, data.take(tag["length"])
            case "Time":
                time += tag["difference"]
                layout = LAYOUTS[tag["layout"]]
                yield "Text", layout.replace("0", "{}").format(*str(time).zfill(layout.count("0")))
            case "Uuid":
                last_uuid = last_uuid[: tag["shared"]] + data.take(16 - tag["shared"])
                yield kind, last_uuid


def read_run(key, chunks):
    """Each record of a run, as its section, its shape, and its values."""
    packed, dictionaries = b"", []
    for chunk in chunks:
        opened = unseal(key, "Chunk", decode("Sealed", chunk))
        packed += opened[1:]
        if opened[0] == 1:
            continue
        blocks = Cursor(zstandard.ZstdDecompressor().stream_reader(packed, read_across_frames=True).read())
        packed = b""
        while blocks.has_more():
            if is_of_format_7(blocks):
                yield from read_block(blocks, dictionaries)
                continue
            header = blocks.read("BlockHeader")
            deleted = blocks.take(header["records"])
            streams = [(Cursor(blocks.take(tags)), Cursor(blocks.take(data))) for tags, data in header["columns"]]
            columns = [read_earlier_column(tags, data, len(deleted)) for tags, data in streams]
            for is_deleted, *values in zip(deleted, *columns):
                yield header["section"], {"deleted": bool(is_deleted)}, values
