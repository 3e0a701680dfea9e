"""Just enough of the native protocol to send one call at a time. See crates/core/src/api/frame.rs."""

import hmac
import socket

from guards import *


class Wire:
    def __init__(self, key):
        context, log = ssl.create_default_context(cafile=key.cluster.ca), tempfile.mktemp(dir=ROOT)
        context.check_hostname, context.keylog_filename = False, log
        context.set_alpn_protocols(["ogv/0.4"])
        host, port = key.address.split(":")
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), timeout=30))
        self.key, self.input, self.number = key, self.socket.makefile("rb"), 0
        # Python has no TLS exporter (RFC 8446, 7.5), so it is worked out from this connection's own secret.
        secret = bytes.fromhex(
            next(line for line in open(log) if line.startswith("EXPORTER_SECRET")).split()[2]
        )
        digest = hashlib.sha384 if len(secret) == 48 else hashlib.sha256
        expand = lambda secret, label, size: hmac.digest(
            secret,
            size.to_bytes(2, "big") + sized(b"tls13 " + label) + sized(digest().digest()) + b"\1",
            digest,
        )[:size]
        binding = expand(expand(secret, b"EXPORTER-ogv-binding", len(secret)), b"exporter", 32)
        self.proof = b"\0" + key.secret.sign(b"ogv1 cn:" + binding)
        assert self.call(b"\0")[0] == 0, "the key was not accepted"

    def frame(self, body):
        self.number += 1
        self.socket.sendall((8 + len(body)).to_bytes(4, "little") + self.number.to_bytes(8, "little") + body)
        while True:
            answer = self.input.read(int.from_bytes(self.input.read(4), "little"))
            if not answer:
                raise ConnectionError("the node closed the connection")
            if int.from_bytes(answer[:8], "little") == self.number:
                return answer[8:]

    def call(self, call, token=bytes(9), exact=False):
        """Sends a chain of one encoded `Call`, and gives the encoded `Result<Answers>`."""
        return self.frame(
            sized(bytes.fromhex(self.key.public))
            + self.proof
            + bytes(5)
            + token
            + bytes([exact, 1])
            + call
        )

    def submit(self, operation, receipts=()):
        """`Call::Save`. Gives the encoded receipt, or None."""
        whole = base64.b64decode(operation["bytes"]) + bytes.fromhex(operation["signature"])
        self.last = self.call(b"\1\1" + sized(whole) + varint(len(receipts)) + b"".join(receipts) + bytes(6))
        _, found, rest = self.last.partition(b"\1\0\2\1\0\0" + sized(bytes.fromhex(operation["id"])))
        return rest[: 8 + next(n for n, byte in enumerate(rest[8:]) if byte < 128) + 1 + 8] if found else None
