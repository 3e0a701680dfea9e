"""Signed HTTP requests, as docs/http.md describes them."""

import hashlib
import http.client
import json
import ssl
import time
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

NO_ANSWER = (OSError, ValueError, http.client.HTTPException)


def target(call, query):
    return f"/v1/{call}?" + urlencode({name: it for name, it in query.items() if it is not None}, doseq=True)


class Caller:
    """One key, talking to one node alone."""

    def __init__(self, url, ca_file, key_file):
        self.pin, self.address = urlsplit(url).netloc.split("@")
        key = json.loads(Path(key_file).read_text())
        self.public = key["public"]
        self.secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret"]))
        self.trust = ssl.create_default_context(cafile=ca_file)
        self.trust.check_hostname = False  # This authority signs only the cluster's own nodes.

    def connect(self, timeout):
        return http.client.HTTPSConnection(self.address, context=self.trust, timeout=timeout)

    def request(self, connection, target, body=None):
        """Sends a request, and leaves its answer unread."""
        method = "GET" if body is None else "POST"
        data = b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()
        digest, now = hashlib.sha256(data).hexdigest(), time.time_ns() // 10**6
        signed = hashlib.sha256(f"{self.pin}\n{method}\n{target}\n{digest}\n{now}".encode()).digest()
        proof = self.secret.sign(b"ogv1 rq:" + signed).hex()
        connection.request(
            method, target, data, {"Authorization": f"Ogv {self.public}.{now}.{digest}.{proof}"}
        )

    def ask(self, target, body=None, timeout=60):
        """The status, and the JSON or else the bytes."""
        connection = self.connect(timeout)
        try:
            self.request(connection, target, body)
            answer = connection.getresponse()
            data = answer.read()
            return answer.status, json.loads(data) if "json" in answer.getheader("content-type", "") else data
        finally:
            connection.close()

    def answer(self, call, body=None, wait=30, **query):
        """The JSON alone, with an error in its place if there is none."""
        try:
            answer = self.ask(target(call, query), body, wait)[1]
        except NO_ANSWER as cause:
            return {"error": {"code": "no answer", "message": str(cause), "retryable": True}}
        return {"raw": answer} if isinstance(answer, bytes) else answer

    def signed(self, operations):
        return [
            each | {"signature": self.secret.sign(b"ogv1 op:" + bytes.fromhex(each["id"])).hex()}
            for each in operations
        ]
