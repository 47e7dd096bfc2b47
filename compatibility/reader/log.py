"""The sections Entries and Rosters of compatibility/protocol/protocol.md: signatures, chains and keys.

It does not judge who has the right to a change.
"""

from collections import defaultdict

from keys import device_id, digest, unseal, unseal_part, verify

STORE = ("Store", ())


def write_of(entry):
    """The entry's write in its long form, or None for a roster change."""
    form, content = entry["body"]
    if form in ("Write", "Roster"):
        return content if form == "Write" else None
    if form == "ToEither":
        store_format, audience, summary, lone = content
    else:
        audience, lone = (STORE, content) if form == "ToStore" else (("Circle", content[0]), content[-1])
        tags = [int.from_bytes(content[1], "little")] if form == "RowToCircle" else []
        store_format, summary = 5, {"keys_since": 0, "tags": tags}
    slots = [("Shown", lone | {"audience": audience, "summary": summary, "guard": None, "other_copies": None})]
    return lone | {"format": store_format, "kind": ("Changes", ()), "in_store": audience == STORE, "slots": slots}


def change_of(roster):
    """A roster change's kind and fields, whichever group it is in."""
    return roster["change"] if roster["change"][0] == "Snapshot" else roster["change"][1]


def parts_of(write):
    return [part for form, part in write["slots"] if form == "Shown"]


class Chain:
    def __init__(self):
        self.hashes = [bytes(32)]

    def check_seen(self, head):
        assert self.hashes[head["length"]][:8] == head["hash"], "Forked"

    def extend(self, domain, kinds, *values):
        self.hashes.append(digest(domain, f"Hash, {kinds}", self.hashes[-1], *values))


class Log:
    """What one store's entries add up to, for a reader who holds some seeds."""

    def __init__(self, store, identities):
        self.store = store
        self.identities = {identity.id: identity for identity in identities}
        self.principals, self.commitments, self.back, self.keys = {}, {}, {}, {}
        self.rosters, self.writes = defaultdict(Chain), defaultdict(Chain)
        self.texts = []
        self.users: dict[bytes, bytes] = {}

    def verify(self, entry):
        """Checks an entry's signature, and returns its signed hash."""
        author, stamp = entry["author"], entry["stamp"]
        if write := write_of(entry):
            hashes = [digest("part", "Part", it) if form == "Shown" else it for form, it in write["slots"]]
            rest = (stamp, write["format"], write["kind"], write["in_store"], hashes)
            rest = digest("rest of a write", "Stamp, StoreFormat, WriteKind, bool, [Hash]", *rest)
            signed = self.hash_of_write(author, stamp["id"], write["write_sequence"], rest)
        else:
            roster = entry["body"][1]
            signed = digest("roster change", "StoreId, DeviceId, Stamp, RosterChange", self.store, author, stamp, roster)
            kind, change = change_of(roster)
            if kind in ("Found", "Join", "Copy"):
                self.principals[device_id(change["keys"])] = change["keys"]
        verify(self.principals[author], signed, entry["signature"])
        return signed

    def hash_of_write(self, author, write, sequence, rest):
        return digest("write", "StoreId, DeviceId, WriteId, uint, Hash", self.store, author, write, sequence, rest)

    def add_change(self, position, entry):
        signed, roster = self.verify(entry), entry["body"][1]
        audience, (kind, change) = roster["audience"], change_of(roster)
        self.rosters[audience].check_seen(roster["seen"])
        self.rosters[audience].extend("chain", "Position, Hash", position, signed)
        match kind:
            case "Found":
                assert self.store == digest("store id", "PublicKeys", change["keys"])[:16]
                self.users[entry["author"]] = entry["author"]
                self.texts += [(audience, 0, "Name", change["name"]), (audience, 0, "Schema", change["schema"])]
            case "Create":
                created = digest("circle id", "DeviceId, WriteId", entry["author"], entry["stamp"]["id"])
                assert audience == ("Circle", created[:12])
                self.texts.append((audience, 0, "Name", change["name"]))
            case "Invite":
                self.principals[device_id(change["keys"])] = change["keys"]
                code, (whom, user) = device_id(change["keys"]), change["invitee"]
                self.users[code] = code if whom == "NewUser" else user or self.users[entry["author"]]
                if whom == "NewUser":
                    self.texts.append((audience, change["invitee"][1]["epoch"], "Name", change["invitee"][1]["name"]))
            case "Join" | "Copy":
                source = change["invite" if kind == "Join" else "original"]
                sponsor, self.users[entry["author"]] = self.principals[source], self.users[source]
                verify(sponsor, digest(kind.lower(), "StoreId, PublicKeys", self.store, change["keys"]), change["proof"])
        if kind in ("Found", "Create", "Open"):
            epoch = (audience, change.get("epoch", 0))
            self.commitments[epoch], self.back[epoch] = change["commitment"], change.get("back", [])

    def add_part(self, position, entry, part):
        chain = self.writes[part["audience"]]
        chain.check_seen(part["seen"])
        chain.extend("chain of writes", "Position, Hash, Hash", position, self.verify(entry), digest("part", "Part", part))

    def add_wrap(self, wrap):
        if identity := self.identities.get(wrap["recipient"]):
            self.add_key(wrap["audience"], wrap["epoch"], identity.unwrap(wrap))

    def add_key(self, audience, epoch, key):
        assert self.commitments[audience, epoch] == digest("key commitment", "Audience, Epoch, Hash", audience, epoch, key)
        self.keys[audience, epoch] = key
        for earlier, sealed in self.back[audience, epoch]:
            self.add_key(audience, earlier, unseal(key, "BackChain", sealed))

    def open_part(self, entry, part):
        body = unseal_part(self.keys[part["audience"], part["epoch"]], entry, part)
        if write_of(entry)["format"] < 6:
            return body
        assert body.rstrip(b"\0").endswith(b"\x80"), "Malformed"
        return body.rstrip(b"\0")[:-1]

    def open_texts(self):
        """Every name, and the first schema."""
        opened = (unseal(self.keys[audience, epoch], purpose, it) for audience, epoch, purpose, it in self.texts)
        return {text.rstrip(b"\xff").decode() for text in opened}
