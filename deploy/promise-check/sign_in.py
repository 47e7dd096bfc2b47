"""A small store whose staff join by an OpenID Connect login, while their devices and the sign-in service are killed."""

import base64
import hashlib
import json
import random
import subprocess
import threading
import time
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TYPE_CHECKING

from defaults import DefaultStore

if TYPE_CHECKING:
    from record import Phone

# As in defaults.py.
ANSWERS: dict[str, tuple[int, object]] = {
    "a token that was issued for another device": (262, "WrongNonce"),
    "tokens that are expired, another app's, and forged": (263, ["TokenExpired", "ForeignToken", "BadToken"]),
    "a login with an unknown staff id": (263, "UnknownUser"),
    "the rows of those who have signed in": (264, [["for north"], ["for south"]]),
    "a further device that nobody has approved": (265, "ApprovalNeeded"),
    "another user approves it": (265, "BadCode"),
    "the rows of both her devices once she has approved it": (265, [["for north"], ["for north"]]),
    "a revoked user logs in": (263, "AccessLost"),
    "the sign-in service has a circle's row": (266, False),
}
# What precedes a SHA-256 hash in a signature of RFC 8017, section 9.2.
DIGEST_INFO = bytes.fromhex("3031300d060960864801650304020105000420")
EXPONENT, KEY_BYTES = 65537, 256


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def prime(dice: random.Random) -> int:
    while True:
        number = dice.getrandbits(1024) | 3 << 1022 | 1
        if number % EXPONENT != 1 and all(pow(base, number - 1, number) == 1 for base in (2, 3, 5)):
            return number


class Provider:
    """Publishes an RSA key, and signs whatever it is asked to. It is no more than the service needs, so that the check needs no package."""

    def __init__(self) -> None:
        p, q = prime(dice := random.Random(1)), prime(dice)
        self.modulus, self.secret = p * q, pow(EXPONENT, -1, (p - 1) * (q - 1))
        documents: dict[str, object] = {"/keys": {"keys": [{"kty": "RSA", "n": encoded(self.modulus.to_bytes(KEY_BYTES)), "e": "AQAB"}]}}

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps(documents[self.path]).encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.issuer = f"http://127.0.0.1:{server.server_port}"
        documents["/.well-known/openid-configuration"] = {"issuer": self.issuer, "jwks_uri": f"{self.issuer}/keys"}
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def token(self, staff_id: str, nonce: str, **changed: object) -> str:
        now = int(time.time())
        claims = {"iss": self.issuer, "aud": "app", "sub": staff_id, "nonce": nonce, "iat": now, "exp": now + 3000, "jti": str(random.random())} | changed
        signed = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "RS256"}, claims))
        padded = b"\1" + (b"\0" + DIGEST_INFO + hashlib.sha256(signed.encode()).digest()).rjust(KEY_BYTES - 2, b"\xff")
        return f"{signed}.{encoded(pow(int.from_bytes(padded), self.secret, self.modulus).to_bytes(KEY_BYTES))}"


provider = cache(Provider)


class SignInStore(DefaultStore):
    """Ada applies the directory. Dan is in the north, Eve in the south, and Fay in no circle."""

    service: subprocess.Popen | None = None

    def stop_service(self) -> None:
        if self.service:
            self.service.kill()
            self.service.communicate()

    def restart_service(self) -> None:
        deadline, reply = time.monotonic() + 300, {}
        while "url" not in reply:
            assert time.monotonic() < deadline, reply
            self.stop_service()
            words = "--issuer", provider().issuer, "--client-id", "app", "--listen", "127.0.0.1:0"
            self.service = self.gate.spawn("sign-in", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
            reply = json.loads(self.service.stdout.readline())
        self.url = reply["url"]

    def token(self, phone: "Phone", staff_id: str, **changed: object) -> str:
        return provider().token(staff_id, phone.call("sign-in", "nonce")["nonce"], **changed)

    def offer(self, phone: "Phone", token: str) -> str | None:
        """Returns the first refusal that is not due to an outage."""
        deadline = time.monotonic() + 300
        while (error := phone.call("sign-in", "join", self.url, stdin=token).get("error")) == "SignInUnavailable" and time.monotonic() < deadline:
            time.sleep(0.3)
        return error

    def get_in(self, phone: "Phone", staff_id: str) -> None:
        """Any try may have made the device, so its later rows tell whether one has."""
        token = self.token(phone, staff_id)
        phone.call("sign-in", "join", self.url, stdin=token, kill_after=self.dice.uniform(0.02, 0.5))
        self.restart_service()
        deadline = time.monotonic() + 300
        while self.offer(phone, token) in ("RelayUnreachable", "SyncTimeout") and time.monotonic() < deadline:
            time.sleep(0.3)
        self.sync(phone)

    def sign_in(self) -> None:
        ada, self.gate = self.ada, self.enrol("gate")
        (staff := self.run.root / f"{ada.name}.csv").write_text("id,name,circle,role\n1,dan,north,\n2,eve,south,\n3,fay,,\n")
        applied = json.dumps(ada.insist("directory", "apply", staff))
        for circle, name in ada.rows("SELECT id, name FROM circlestore_circles"):
            self.write(ada, circle, f"for {name}")
        self.sync(ada, self.gate)
        assert (reply := self.gate.call("sign-in", "hold", "-", stdin=applied)).get("held") == 3, reply
        try:
            self.restart_service()
            self.log_in()
        finally:
            self.stop_service()
        self.note("the sign-in service has a circle's row", self.has(self.gate, "for north"))

    def log_in(self) -> None:
        dan, eve, fay, tablet = map(self.new_phone, ("dan", "eve", "fay", "dan"))
        token, own = self.token(dan, "1"), self.token(eve, "2")
        self.note("a token that was issued for another device", self.offer(eve, token))
        forged = token.rpartition(".")[0] + "." + own.rpartition(".")[2]
        bad = [self.token(dan, "1", exp=int(time.time()) - 600), self.token(dan, "1", aud="payroll"), forged]
        self.note("tokens that are expired, another app's, and forged", [self.offer(dan, it) for it in bad])
        self.note("a login with an unknown staff id", self.offer(dan, self.token(dan, "4")))
        for phone, staff_id in ((dan, "1"), (eve, "2"), (fay, "3")):
            self.get_in(phone, staff_id)
        self.note("the rows of those who have signed in", [self.labels(dan), self.labels(eve)])

        self.note("a further device that nobody has approved", self.offer(tablet, self.token(tablet, "1")))
        code = tablet.call("sign-in", "nonce")["approval_code"]
        self.note("another user approves it", eve.insist("sign-in", "approve", self.url, code).get("error"))
        self.restart_service()
        dan.insist("sign-in", "approve", self.url, code)
        self.sync(dan)
        self.get_in(tablet, "1")
        self.sync(dan, self.ada)
        self.note("the rows of both her devices once she has approved it", [self.labels(dan), self.labels(tablet)])

        self.decide(self.ada, "revoke", "fay")
        self.note("a revoked user logs in", self.offer(later := self.new_phone("fay"), self.token(later, "3")))
