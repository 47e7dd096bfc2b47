"""A small store whose devices share files for as long as the faults last, and the checks of what each was given."""

import hashlib
import random
import subprocess
from dataclasses import dataclass
from typing import TYPE_CHECKING

from defaults import DefaultStore

if TYPE_CHECKING:
    from judge import Judge
    from record import Phone, Run

CHUNK = 256 << 10
SIZES = [0, 1, 1023, 40_000, CHUNK - 1, CHUNK, CHUNK + 1, 9 * CHUNK + 7]
MOST_FILES = 3 * len(SIZES)
# Every kilobyte of a file starts with this, so that a search finds any part of one.
MARK = "a file in clear"


@dataclass
class File:
    reference: str
    content: bytes
    author: str
    audiences: list[str]


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class FileStore(DefaultStore):
    """Ben, Cleo and Dan are in the circle. Ada is not, and is given every reference all the same."""

    def __init__(self, run: "Run", dice: random.Random, phone: type["Phone"]) -> None:
        super().__init__(run, dice, phone)
        self.dan = self.enrol("dan")
        self.sync(self.cleo)
        self.decide(self.cleo, "circle", "add", self.circle, "ben", "dan")
        self.sync(self.ben, self.dan)
        self.members = [self.ben, self.cleo, self.dan]
        self.files: list[File] = []
        self.path = run.root / "file"

    def share(self) -> None:
        """Shares a file of each size, and goes on while the faults last."""
        sizes = self.dice.sample(SIZES, len(SIZES))
        for number in range(MOST_FILES):
            if number >= len(sizes) and not self.run.rest(self.run.seconds / MOST_FILES / 2):
                return
            author = self.dice.choice(self.members)
            file = self.put(author, sizes[number % len(sizes)])
            if self.dice.random() < 0.2:
                # Relays get it before any write names it.
                self.sync(author)
            self.name(author, file, self.circle if number % 3 else "store")
            reader = self.dice.choice([it for it in self.members if it is not author])
            self.sync(reader, self.ada)
            self.read(reader, file, self.dice.randint(0, len(file.content)))
            self.read(self.ada, file)
            if number % 6 == 1:
                self.name(reader, file, "store")

    def put(self, author: "Phone", size: int) -> File:
        content = b"".join(MARK.encode() + self.dice.randbytes(1000) for _ in range(size // 1000 + 1))[:size]
        self.path.write_bytes(content)
        reply = author.call("file", "put", self.path, kill_after=self.dice.uniform(0.005, 0.1))
        if reply.get("error") == "(killed)":
            reply = author.call("file", "put", self.path)
        self.files.append(File(reply["file"], content, author.user, []))
        return self.files[-1]

    def name(self, phone: "Phone", file: File, audience: str) -> None:
        """Writes the reference into a row. The first syncs are killed, and some of them get no answers."""
        self.write(phone, audience, file.reference)
        file.audiences.append(audience)
        for _ in range(self.dice.choice([0, 1, 3])):
            self.wire.cut(*self.dice.choice([[], [], ["down"]]))
            phone.call("sync", kill_after=self.dice.uniform(0.01, 0.2))
            self.wire.mend(late=self.dice.random() < 0.5)
        self.sync(phone)

    def read(self, phone: "Phone", file: File, offset: int = 0) -> None:
        words = "file", "get", file.reference, "--out", self.path, "--offset", offset
        if self.dice.random() < 0.3:
            phone.call(*words, kill_after=self.dice.uniform(0.01, 0.1))
        self.path.unlink(missing_ok=True)
        error = phone.insist(*words).get("error")
        self.run.note(
            "file",
            reader=phone.name,
            size=len(file.content),
            may_read="store" in file.audiences or phone in self.members,
            has_row=file.reference in self.labels(phone),
            stored=digest(file.content[offset:]),
            given=digest(self.path.read_bytes()) if self.path.exists() else None,
            error=error,
        )

    def read_all(self) -> None:
        """Dan reads everything and is removed. Eve takes his place, so all that she gets is from relays."""
        for file in self.files:
            self.read(self.dan, file)
        eve = self.enrol("eve")
        self.sync(self.cleo)
        self.decide(self.cleo, "circle", "remove", self.circle, "dan")
        self.decide(self.cleo, "circle", "add", self.circle, "eve")
        self.members = [self.ben, self.cleo, eve]
        # Eve is first, since an author's sync would upload again what the relays have lost.
        for phone in (eve, self.ada, self.ben, self.cleo, self.dan):
            self.sync(phone)
            for file in self.files:
                if phone is not self.dan or file.author != "dan":
                    self.read(phone, file)

    def search_servers(self) -> None:
        """Looks for the files' contents, and for their references, which hold their keys."""
        root = self.run.root
        logs = [root / "logs" / f"{name}.log" for name in self.run.servers.nodes]
        places = [str(it) for it in (root / "data", root / "mirror", *logs) if it.exists()]
        texts = "\n".join([MARK, *(it.reference for it in self.files)])
        line = ["grep", "-rlaF", "-D", "skip", texts, *places]
        found = subprocess.run(line, capture_output=True, text=True, check=False)
        self.run.note("searched-for-files", files=found.stdout.split())


def check(judge: "Judge") -> None:
    for it in judge.of["file"]:
        if it["may_read"]:
            judge.check(159, it["has_row"] and not it["error"] and it["given"] == it["stored"], it.__str__)
        else:
            is_refused = it["error"] == "NotAMember" and not it["given"]
            # A reference states its file's size, so a device asks no relay for an empty one.
            is_empty = it["size"] == 0 and it["given"] == digest(b"")
            judge.check(160, (is_refused or is_empty) and not it["has_row"], it.__str__)
    for it in judge.of["searched-for-files"]:
        judge.check(161, not it["files"], it.__str__)
