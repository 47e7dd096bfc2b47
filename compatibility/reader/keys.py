"""The sections Bytes, Keys and Codes of compatibility/protocol/protocol.md."""

import base64
import hmac

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV, ChaCha20Poly1305
from grammar import Cursor, decode, encode

KEM = b"KEM\x00\x20"
HPKE = b"HPKE\x00\x20\x00\x01\x00\x03"
CROCKFORD = str.maketrans("0123456789ABCDEFGHJKMNPQRSTVWXYZ", "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567")
CODE_KINDS = {"Invite": "invite", "Link": "link", "PaperKey": "paper", "Replacement": "replacement"}


def digest(domain, kinds, *values):
    """The page's H. `kinds` has the type of each value."""
    return blake3(encode(f"(text, text, {kinds})", ("circlestore 1", domain, *values))).digest()


def derive(context, material):
    return blake3(material, derive_key_context=context).digest()


def verify(keys, message, signature):
    """OpenSSL's rule is not the page's for crafted signatures, and no vector has one."""
    Ed25519PublicKey.from_public_bytes(keys["signing"]).verify(signature, message)


def device_id(keys):
    return digest("device id", "PublicKeys", keys)[:8]


def extract(suite, salt, label, material):
    """RFC 9180's LabeledExtract."""
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def expand(suite, secret, label, info, length):
    """RFC 9180's LabeledExpand, for up to 32 bytes."""
    labelled = length.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info
    return hmac.digest(secret, labelled + b"\1", "sha256")[:length]


class Identity:
    """The keys that a seed stands for."""

    def __init__(self, seed):
        signing = Ed25519PrivateKey.from_private_bytes(derive("circlestore 1 signing key", seed))
        secret = extract(KEM, b"", b"dkp_prk", derive("circlestore 1 wrapping key", seed))
        self.wrapping = X25519PrivateKey.from_private_bytes(expand(KEM, secret, b"sk", b"", 32))
        self.keys = {
            "signing": signing.public_key().public_bytes_raw(),
            "wrapping": self.wrapping.public_key().public_bytes_raw(),
        }
        self.id = device_id(self.keys)

    def unwrap(self, wrap):
        encapsulated, sealed = wrap["bytes"][:32], wrap["bytes"][32:]
        agreed = self.wrapping.exchange(X25519PublicKey.from_public_bytes(encapsulated))
        both = encapsulated + self.keys["wrapping"]
        shared = expand(KEM, extract(KEM, b"", b"eae_prk", agreed), b"shared_secret", both, 32)
        info = encode("(text, Audience, Epoch)", ("circlestore 1 wrap", wrap["audience"], wrap["epoch"]))
        context = b"\0" + extract(HPKE, b"", b"psk_id_hash", b"") + extract(HPKE, b"", b"info_hash", info)
        secret = extract(HPKE, shared, b"secret", b"")
        cipher = ChaCha20Poly1305(expand(HPKE, secret, b"key", context, 32))
        return cipher.decrypt(expand(HPKE, secret, b"base_nonce", context, 12), sealed, None)


def unseal(key, purpose, sealed):
    subkey = blake3(encode("SealPurpose", (purpose, ())), key=key).digest()
    return ChaCha20Poly1305(subkey).decrypt(sealed["nonce"], sealed["bytes"], None)


def unseal_part(key, entry, part):
    purpose = encode("(text, DeviceId, WriteId)", ("part", entry["author"], entry["stamp"]["id"]))
    return AESGCMSIV(blake3(purpose, key=key).digest()).decrypt(bytes(12), part["sealed"], None)


def read_code(text):
    version, kind, rest = text.split("_", 2)
    if version == "cs2":
        digits = rest.replace("-", "").translate(CROCKFORD)
        data = base64.b32decode(digits + "=" * (-len(digits) % 8))
    else:
        assert version == "cs1"
        data = base64.urlsafe_b64decode(rest + "==")
    cursor = Cursor(data)
    code, checksum = cursor.read("(Code, bytes[4])")
    if cursor.has_more():
        expected = digest("code", "Code, KnownCircles", code, decode("KnownCircles", data[cursor.at :]))
    else:
        expected = digest("code", "Code", code)
    assert checksum == expected[:4] and kind == CODE_KINDS[code["kind"][0]]
    return code
