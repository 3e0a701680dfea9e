"""Appends a line to a file through the HTTP API, with only the standard library and Ed25519.

Usage: http_agent.py URL KEY_FILE CA_FILE PATH LINE
"""

import hashlib
import http.client
import json
import ssl
import sys
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


class Repository:
    """One key's session with one node. It carries its token, so it reads its own writes."""

    def __init__(self, url: str, key_file: str, ca_file: str) -> None:
        self.pin, address = urlsplit(url).netloc.split("@")
        trust = ssl.create_default_context(cafile=ca_file)
        trust.check_hostname = False  # This authority signs only the cluster's own nodes.
        self.connection = http.client.HTTPSConnection(address, context=trust, timeout=30)
        key = json.loads(Path(key_file).read_text())
        self.public = key["public"]
        self.secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret"]))
        self.token: str | None = None

    def authorization(self, method: str, target: str, body: bytes) -> str:
        body_hash, now = hashlib.sha256(body).hexdigest(), time.time_ns() // 1_000_000
        request = f"{self.pin}\n{method}\n{target}\n{body_hash}\n{now}"
        signature = self.secret.sign(b"ogv1 rq:" + hashlib.sha256(request.encode()).digest())
        return f"Ogv {self.public}.{now}.{body_hash}.{signature.hex()}"

    def call(self, name: str, body: Any = None, **query: Any) -> Any:
        method, data = ("GET", b"") if body is None else ("POST", json.dumps(body).encode())
        if self.token:
            query["after"] = self.token
        target = f"/v1/{name}?{urlencode(query)}"
        for attempt in range(8):
            try:
                headers = {"Authorization": self.authorization(method, target, data)}
                self.connection.request(method, target, data, headers)
                answer = json.load(self.connection.getresponse())
            except (OSError, http.client.HTTPException) as cause:
                self.connection.close()
                answer = {"error": {"message": f"no answer: {cause}", "retryable": True}}
            if "error" not in answer:
                if "token" in answer and "at" not in query:
                    self.token = answer["token"]
                return answer
            if not answer["error"]["retryable"]:
                break
            time.sleep(0.05 * 2**attempt)
        raise RuntimeError(answer["error"]["message"])

    def land(self, message: str, **files: Any) -> str:
        draft = self.call("drafts", {"message": message, **files})
        for operation in draft["operations"]:
            operation["signature"] = self.secret.sign(b"ogv1 op:" + bytes.fromhex(operation["id"])).hex()
        self.call("operations", {"operations": draft["operations"]})
        return str(draft["op"])


def main(url: str, key_file: str, ca_file: str, path: str, line: str) -> None:
    repository = Repository(url, key_file, ca_file)
    repository.call("latest")
    file = repository.call("file", path=path)
    splice = {"start": file["total_lines"], "end": file["total_lines"], "text": line + "\n"}
    op = repository.land("Append a line", change=[{"path": path, "at": file["token"], "splices": [splice]}])
    print(json.dumps(repository.call("file", path=path, fates=op), indent=2))


if __name__ == "__main__":
    main(*sys.argv[1:])
