"""The two ways in, HTTP and the command line. Both record all that goes through them."""

import hashlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .record import Json, Recorder

TRY_AGAIN = 75
COMMAND_LIMIT_S = 900


class GaveUp(Exception):
    """Something that the run cannot go on without did not succeed in time."""


@dataclass
class Target:
    """A repository, with a key that may grant agents."""

    urls: list[str]
    """Replaced, never changed in place, when nodes come and go."""
    ca: Path
    key: Path
    ogv: str
    scratch: Path
    recorder: Recorder


class Api:
    """One client's connections. Not for use from two threads."""

    def __init__(self, target: Target, name: str, key: Path, event: str = "call", clock_error_s: int = 0):
        self.target, self.name = target, name
        self._event, self._clock_error_ms = event, 1000 * clock_error_s
        self.timeout = 2.5
        pair = json.loads(key.read_text())
        self._public: str = pair["public"]
        self._secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(pair["secret"]))
        self._tls = ssl.create_default_context(cafile=target.ca)
        self._idle: dict[str, http.client.HTTPSConnection] = {}

    def signed(self, envelope: Json) -> Json:
        return {**envelope, "signature": self._secret.sign(b"ogv1 op:" + bytes.fromhex(envelope["id"])).hex()}

    def call(self, url: str, call: str, query: Json, body: Json | None = None, timeout: float = 0) -> Json:
        """One try. The event's `status` is 0 if no answer came."""
        query = {name: value for name, value in query.items() if value is not None}
        start = self.target.recorder.now()
        try:
            status, answer = self._exchange(
                url, f"/v1/{call}?{urlencode(query)}", body, timeout or self.timeout
            )
        except (OSError, http.client.HTTPException) as error:
            status, answer = 0, {"silence": repr(error)}
        return self.target.recorder.add(
            self._event,
            client=self.name,
            node=url,
            call=call,
            query=query,
            body=body,
            start=start,
            status=status,
            answer=answer,
        )

    def insist(
        self,
        urls: list[str],
        call: str,
        query: Json,
        body: Json | None,
        patience: float,
        is_final: Callable[[Json], bool] = lambda _: False,
    ) -> Any:
        """Tries the nodes in turn, until one gives an answer, or a refusal that `is_final`."""
        deadline = time.monotonic() + patience
        while True:
            for url in urls:
                event = self.call(url, call, query, body, timeout=min(patience, 30))
                if event["status"] == 200 or is_final(event["answer"]):
                    return event["answer"]
            if time.monotonic() > deadline:
                raise GaveUp(f"{call} at {url} still gets {event['answer']} after {patience:.0f} s")
            time.sleep(0.1)

    def close(self) -> None:
        while self._idle:
            self._idle.popitem()[1].close()

    def _exchange(self, url: str, path: str, body: Json | None, timeout: float) -> tuple[int, Any]:
        pin, _, address = urlsplit(url).netloc.partition("@")
        method, payload = ("GET", b"") if body is None else ("POST", json.dumps(body).encode())
        digest, now = hashlib.sha256(payload).hexdigest(), time.time_ns() // 1_000_000 + self._clock_error_ms
        request = hashlib.sha256(f"{pin}\n{method}\n{path}\n{digest}\n{now}".encode()).digest()
        proof = self._secret.sign(b"ogv1 rq:" + request).hex()
        headers = {"Authorization": f"Ogv {self._public}.{now}.{digest}.{proof}"}
        connection = self._idle.pop(url, None)
        connection = connection or http.client.HTTPSConnection(
            address, context=self._tls, timeout=self.timeout
        )
        try:
            connection.request(method, path, payload or None, headers)
            connection.sock.settimeout(timeout)
            response = connection.getresponse()
            answer = json.loads(response.read())
        except BaseException:
            connection.close()
            raise
        self._idle[url] = connection
        return response.status, answer


def ogv_environment(scratch: Path) -> dict[str, str]:
    """Keeps the user's own key, URL and labels out of a run."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("OGV_")}
    return {**inherited, "OGV_HOME": str(scratch / "home")}


class Shell:
    """One user of the command line."""

    def __init__(self, target: Target, name: str, key: Path) -> None:
        self.target, self.name, self.key = target, name, key
        self.timeout = 3

    def run(self, *args: str, **options: Any) -> Json:
        start = self.target.recorder.now()
        outcome = self.unrecorded(*args, **options)
        return self.target.recorder.add("command", client=self.name, args=args, start=start, **outcome)

    def unrecorded(
        self,
        *args: str,
        urls: list[str] | None = None,
        cwd: Path | None = None,
        timeout: int = 0,
        kill_after: float = COMMAND_LIMIT_S,
    ) -> Json:
        target = self.target
        settings = {"OGV_URL": ",".join(urls or target.urls), "OGV_KEY": str(self.key)}
        try:
            done = subprocess.run(
                [target.ogv, "--json", "--timeout", str(timeout or self.timeout), *args],
                env=ogv_environment(target.scratch) | settings,
                cwd=cwd or target.scratch,
                capture_output=True,
                text=True,
                check=False,
                timeout=kill_after,
            )
            outcome = {
                "status": done.returncode,
                "answer": json.loads(done.stdout or "{}"),
                "stderr": done.stderr,
            }
        except subprocess.TimeoutExpired:
            outcome = {"status": -signal.SIGKILL, "answer": {}, "stderr": ""}
        killed = outcome["status"] == -signal.SIGKILL and kill_after < COMMAND_LIMIT_S
        return {"killed": killed, **outcome}

    def insist(self, *args: str, patience: float, cwd: Path | None = None) -> Any:
        deadline = time.monotonic() + patience
        while (event := self.run(*args, cwd=cwd, timeout=30))["status"] == TRY_AGAIN:
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        if event["status"]:
            raise GaveUp(f"ogv {' '.join(args)} failed: {event['answer']} {event['stderr']}")
        return event["answer"]
