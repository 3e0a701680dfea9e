"""A client that must never be served: its key is revoked, or its clock is far off."""

import json
import random
import time
from pathlib import Path

from .access import Api, GaveUp, Shell
from .project import Project

CLOCK_ERROR_S = 40
"""A header is good for 30 s either way."""


class Outsider:
    def __init__(self, admin: Shell, project: Project, keys: dict[str, Path], seed: str, patience: float):
        """`keys` has a `revoked` one, which this revokes, and a `skewed` one."""
        target = admin.target
        self.target, self.project, self.rng = target, project, random.Random(seed)
        self._apis = [Api(target, "revoked", keys["revoked"], "trespass")]
        for error in (-CLOCK_ERROR_S, CLOCK_ERROR_S):
            self._apis.append(Api(target, "skewed", keys["skewed"], "trespass", clock_error_s=error))
        wish = {"message": "revoked-0", "create": [{"path": f"{project.root}/revoked", "text": ""}]}
        granted = Api(target, "revoked", keys["revoked"], "preparation")
        drafted = granted.insist(target.urls, "drafts", {}, wish, patience)
        self._write = {"operations": [granted.signed(envelope) for envelope in drafted["operations"]]}
        admin.insist("key", "revoke", json.loads(keys["revoked"].read_text())["public"], patience=patience)
        # Revocation is not instant. From here on, every node has had it.
        deadline = time.monotonic() + patience
        for url in target.urls:
            while granted.call(url, "latest", {})["status"] != 401:
                if time.monotonic() > deadline:
                    raise GaveUp(f"{url} does not refuse a revoked key")
                time.sleep(0.1)
        granted.close()

    def step(self) -> None:
        api, url = self.rng.choice(self._apis), self.rng.choice(self.target.urls)
        if api.name == "revoked" and self.rng.random() < 0.5:
            api.call(url, "operations", {}, self._write, timeout=0.5)
        else:
            api.call(url, "list", {"path": self.project.root}, timeout=0.5)
        api.close()
        time.sleep(0.05)
