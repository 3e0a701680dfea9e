"""Signed requests, as docs/http.md describes them."""

import hashlib
import http.client
import json
import ssl
import time
from typing import Any
from urllib.parse import urlencode, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .cluster import Failed, Site
from .record import Event


class Http:
    """One key's calls. After a retryable error, the next call goes to the next of its nodes."""

    def __init__(self, site: Site, name: str, urls: list[str], timeout: float = 8) -> None:
        key = json.loads(site.key(name).read_text())
        self.public, self.secret = (
            key["public"],
            Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret"])),
        )
        trust = ssl.create_default_context(cafile=site.root / "cluster" / "ca.pem")
        trust.check_hostname = False  # This authority signs only the cluster's own nodes.
        self.pin = urlsplit(urls[0]).username
        addresses = [urlsplit(url).netloc.partition("@")[2] for url in urls]
        self.links = [http.client.HTTPSConnection(a, context=trust, timeout=timeout) for a in addresses]

    def call(self, name: str, body: Event | None = None, /, **query: object) -> Any:
        method, data = ("GET", b"") if body is None else ("POST", json.dumps(body).encode())
        target = f"/v1/{name}?" + urlencode({k: v for k, v in query.items() if v is not None})
        digest, stamp = hashlib.sha256(data).hexdigest(), time.time_ns() // 1_000_000
        request = hashlib.sha256(f"{self.pin}\n{method}\n{target}\n{digest}\n{stamp}".encode()).digest()
        header = f"Ogv {self.public}.{stamp}.{digest}.{self.secret.sign(b'ogv1 rq:' + request).hex()}"
        try:
            self.links[0].request(method, target, data, {"Authorization": header})
            got = json.load(self.links[0].getresponse())
        except (OSError, http.client.HTTPException) as cause:
            self.links[0].close()
            got = {"error": {"code": "no_answer", "message": repr(cause), "retryable": True}}
        error = got.get("error")
        if not error:
            return got
        if error["retryable"]:
            self.links.append(self.links.pop(0))
        raise Failed(error["code"], error["message"], error["retryable"])

    def sign(self, draft: Event) -> list[Event]:
        return [
            op | {"signature": self.secret.sign(b"ogv1 op:" + bytes.fromhex(op["id"])).hex()}
            for op in draft["operations"]
        ]

    def pages(self, name: str, **query: object) -> list[Event]:
        page = self.call(name, **query)
        items = list(page["items"])
        while page["next"]:
            page = self.call(name, **query | {"at": page["token"], "cursor": page["next"]})
            items += page["items"]
        return items
