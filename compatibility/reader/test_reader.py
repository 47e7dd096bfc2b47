"""The pages alone are enough to parse and verify what the library writes."""

import json
import tarfile
import unittest
from pathlib import Path
from unittest import mock

from blake3 import blake3
from blocks import read_block
from cryptography.exceptions import InvalidSignature
from grammar import TYPES, Cursor, decode, encode
from keys import Identity, digest, read_code, unseal, verify
from log import STORE, Log, parts_of, write_of
from rows import Audience, read_body, read_run

ROOT = Path(__file__).parents[2]


def check_hello(hello, nonce):
    proof = digest("hello", "StoreId, text, bytes[16]", hello["store"], hello["relay"], nonce)
    verify(hello["keys"], proof, hello["signature"])


class GoldenVectors(unittest.TestCase):
    def setUp(self):
        text = (ROOT / "crates/circlestore-protocol/tests/protocol/golden.txt").read_text()
        lines = [line.split() for line in text.splitlines()]
        self.codes = [line[-1] for line in lines if line[0] == "Code"]
        self.seeds = [bytes.fromhex(line[-1]) for line in lines if line[0] == "Seed"]
        self.vectors = [(kind, name, bytes.fromhex(it)) for kind, name, it in lines if kind not in ("Code", "Seed")]
        self.log = Log(read_code(self.codes[0])["store"], map(Identity, self.seeds))
        for position, submission in enumerate(self.values("Submission"), 1):
            self.log.add_change(position, submission["entry"])
            for wrap in submission["wraps"]:
                self.log.add_wrap(wrap)

    def values(self, kind):
        return [decode(kind, data) for of, _, data in self.vectors if of == kind]

    def test_every_vector_decodes_as_its_variant_and_encodes_to_the_same_bytes(self):
        self.assertGreater(len(self.vectors), 70)
        for kind, name, data in self.vectors:
            value = decode(kind, data)
            self.assertEqual(encode(kind, value), data)
            self.assertEqual(value[0] if isinstance(value, tuple) else kind, name)
        for code in self.codes:
            read_code(code)

    def test_the_wraps_give_every_key_and_the_keys_open_the_names_and_the_parts(self):
        self.assertEqual(self.log.keys.keys(), self.log.commitments.keys())
        self.assertLessEqual({"Ada", "Ward", "CREATE TABLE t (id PRIMARY KEY)"}, self.log.open_texts())
        spanning = dict(self.values("ToRelay"))["Submit"]["submission"]["entry"]
        for entry in [spanning, *self.values("Entry")]:
            self.log.verify(entry)
            for part in parts_of(write_of(entry)):
                self.assertEqual(self.log.open_part(entry, part), b"a row")

    def test_a_write_has_one_signed_hash_whichever_parts_are_hidden(self):
        messages = dict(self.values("ToDevice"))
        copies = [messages["Private"][0]["entry"], messages["Block"]["entries"][0]["entry"]]
        (signed,) = {self.log.verify(entry) for entry in copies}
        (proof,) = messages["OwnProofs"]
        proven = self.log.hash_of_write(copies[0]["author"], proof["id"], proof["write_sequence"], proof["rest"])
        self.assertEqual(proven, signed)

    def test_a_write_that_claims_another_format_does_not_verify(self):
        entry = self.values("Entry")[0]
        entry["body"] = ("Write", write_of(entry))
        self.log.verify(entry)
        entry["body"][1]["format"] += 1
        self.assertRaises(InvalidSignature, self.log.verify, entry)

    def test_format_6_pads_a_name_and_a_part_to_32_bytes(self):
        (name,), entry = self.values("Sealed"), self.values("Entry")[-1]
        (part,) = parts_of(write_of(entry))
        self.assertEqual(unseal(self.log.keys[part["audience"], 0], "Name", name), b"Ward".ljust(32, b"\xff"))
        self.assertEqual(len(part["sealed"]), 32 + 16)

    def test_a_delete_has_a_tag_of_its_own_only_in_the_stores_part_from_format_6_on(self):
        lines = [line.split() for line in (ROOT / "compatibility/reader/deletes.txt").read_text().splitlines()]
        bodies = {(of == "store", int(format)): bytes.fromhex(it) for format, of, it in lines}
        retiring = bodies[True, 6]
        self.assertEqual(decode("PartBody", retiring)[0], "RetiringChanges")
        for place, body in bodies.items():
            holds, part = read_body(body, *place)
            audience = Audience("any")
            audience.rows = {(1, ("Integer", key)): [] for key in (6, 7)}
            audience.fold(1, part["changes"])
            self.assertEqual((holds, list(audience.rows)), ("Changes", [(1, ("Integer", 6))]))
            if place != (True, 6):
                self.assertRaises(AssertionError, read_body, retiring, *place)

    def test_a_delta_checkpoints_blocks_give_changed_columns_short_keys_and_births(self) -> None:
        blocks = Cursor(bytes.fromhex((ROOT / "compatibility/reader/blocks.txt").read_text()))
        items, shelves = ([(it["is_short"], it["births"], row) for _, it, row in read_block(blocks, [])] for _ in range(2))
        key, time = bytes.fromhex("0190000000037abc8000000000000001"), "2027-01-31T23:59:58.123Z"
        expected = [
            (True, [], [("Text", "01900000-0001-"), ("Integer", -30), None, ("Real", 1.5)]),
            (True, [], [("Text", "01900000-0002-7001-"), ("Integer", 600), None, ("Real", 1.5)]),
            (False, [2], [("Uuid", key), ("Null", ()), ("Text", time), ("Blob", b"\0\xff")]),
        ]
        self.assertEqual(items, expected)
        names = enumerate([*range(1, 71), 70, 65], 1)
        self.assertEqual(shelves, [(False, [2], [("Integer", key), ("Text", f"v{name}")]) for key, name in names])

    def test_the_hello_answers_the_challenge(self):
        check_hello(dict(self.values("ToRelay"))["Hello"], dict(self.values("ToDevice"))["Challenge"]["nonce"])


class RecordedSessions(unittest.TestCase):
    """A device joins by a link and replays the log. Then others load a checkpoint."""

    def use_files_messages_before_version_8(self) -> None:
        """A check of files and its answer have gained fields."""
        self.enterContext(mock.patch.dict(TYPES["FileRequest"], {0: ("Check", "[(FileId, [Audience])]")}))
        answer = ("Ok", "[(claims: Claims, chunks: [bytes[8]])]")
        self.enterContext(mock.patch.dict(TYPES["CheckAnswer"], {0: answer}))

    def use_messages_before_version_7(self) -> None:
        """Two messages have gained fields since those sessions were recorded."""
        rosters = ("Rosters", "(entries: [PositionedEntry], wraps: [Wrap])")
        submit = ("Submit", "(attempt: uint32, queued: bool, submission: Submission)")
        self.enterContext(mock.patch.dict(TYPES["ToDevice"], {1: rosters}))
        self.enterContext(mock.patch.dict(TYPES["ToRelay"], {2: submit}))

    def test_each_versions_sessions_add_up_to_the_rows_and_the_digest_that_its_devices_had(self):
        archives = sorted(ROOT.glob("compatibility/version-*/folders.tar.gz"), reverse=True)
        self.assertTrue(archives)
        for archive in archives:
            if archive.parent.name == "version-7":
                self.use_files_messages_before_version_8()
            if archive.parent.name == "version-6":
                self.use_messages_before_version_7()
            with self.subTest(archive.parent.name), tarfile.open(archive) as files:
                facts = json.load(files.extractfile("./facts.json"))
                self.check(facts, files.extractfile("./sessions.txt").read().decode())

    def check(self, facts, sessions):
        code = read_code(facts["link"])
        log, changes, parts, chunks = Log(code["store"], [Identity(code["seed"])]), {}, {}, {}
        for kind, message in self.messages(sessions):
            entries = message if kind == "Private" else []
            if kind in ("Rosters", "Block", "History"):
                entries = message["entries"]
            for position, entry in (it.values() for it in entries):
                if write := write_of(entry):
                    parts |= {(position, part["audience"]): (entry, part) for part in parts_of(write)}
                elif changes.setdefault(position, entry) is entry:
                    log.add_change(position, entry)
            for wrap in message["wraps"] if kind == "Rosters" else []:
                log.add_wrap(wrap)
            if kind == "Chunk":
                self.assertEqual(blake3(message["bytes"]).digest(), message["hash"])
                chunks[message["hash"]] = message["bytes"]
        self.assertLessEqual(set(facts["names"]), log.open_texts())

        circle = ("Circle", bytes.fromhex(facts["circle"]))
        audiences, loaded = {STORE: Audience("store"), circle: Audience(facts["circle"])}, 0
        for (position, audience), (entry, part) in sorted(parts.items()):
            log.add_part(position, entry, part)
            kind, manifest = write_of(entry)["kind"]
            if kind not in ("Changes", "Manifest"):
                continue
            holds, body = read_body(log.open_part(entry, part), audience == STORE, write_of(entry)["format"])
            if holds == "Changes":
                origin = entry["stamp"]["id"], log.users[entry["author"]]
                format = write_of(entry)["format"]
                filed_under = origin if format >= 7 else None
                audiences[audience].fold(position, body["changes"], filed_under, format, body.get("identities"))
            elif holds == "Migration":
                form, terms = body["terms"]
                if form == "Chained":
                    content = digest("content of a migration", "text, MigrationTerms", body["ddl"], body["terms"])
                    head = digest("head of a schema", "Hash, Hash", terms["follows"], content)
                    signed = digest("chained migration", "StoreId, Hash", log.store, head)
                else:
                    signed = digest("migration", "StoreId, text, bool", log.store, body["ddl"], form == "UnchainedAndDestroys")
                verify(log.principals[body["author"]], signed, body["signature"])
            elif audience == STORE and manifest["from"] is None and manifest["runs"][0][0]["hash"] in chunks:
                self.assertEqual(body["chain"]["hash"], log.writes[STORE].hashes[manifest["length"]])
                runs = (read_run(body["key"], [chunks[it["hash"]] for it in run]) for run in manifest["runs"])
                rows = {(of[1], values[0]): values for run in runs for of, _, values in run if of[0] == "Table"}
                self.assertEqual(rows, audiences[STORE].rows)
                loaded += len(rows)
        self.assertEqual(loaded, facts["items"])
        self.assertEqual(audiences[STORE].losses, [(facts["lost_at"], "DuplicateKey")])
        self.assertEqual(audiences[circle].digest_of_circle().hex(), facts["digests"]["ada"][facts["circle"]])

    def messages(self, sessions):
        """What the relay sent, with fragments joined. What the devices sent is only checked."""
        pieces = b""
        for kind, data in (line.split() for line in sessions.splitlines()):
            name, message = value = decode(kind, bytes.fromhex(data))
            self.assertEqual(encode(kind, value).hex(), data)
            if name == "Challenge":
                nonce = message["nonce"]
            elif name == "Hello":
                check_hello(message, nonce)
            elif name == "Fragment":
                pieces = (b"" if message["is_first"] else pieces) + message["bytes"]
                if message["is_last"]:
                    yield decode(kind, pieces)
            elif kind == "ToDevice":
                yield value
