"""Once the faults are over: waits for the cluster to converge, and records all that it then holds."""

import base64
import hashlib
import itertools
import time
from collections import defaultdict
from typing import Any

from .access import Api, GaveUp, Shell
from .formats import SIGNATURE_BYTES, bundle_packs, parents_of, step_of
from .load import Load
from .record import Json, load
from .workshop import connect

FATES_AT_ONCE = 50
PAGE = 100
REPEATED_READS = 200


class Ending:
    def __init__(self, run: Load) -> None:
        self.run, self.target, self.root = run, run.target, run.project.root
        self.api = Api(self.target, "auditor", self.target.key)
        self.shell = Shell(self.target, "auditor", self.target.key)

    def record(self) -> None:
        """Goes on after a stage fails, since the later ones may show why."""
        for stage in (
            self._await_health,
            self.run.finish,
            self._close_workshop,
            self._audit,
            self._await_health,
            self._export,
        ):
            try:
                stage()
            except GaveUp as trouble:
                self.target.recorder.add("trouble", what=str(trouble))
        self.api.close()

    def _close_workshop(self) -> None:
        if shop := self.run.workshop:
            repo = connect(self.target, self.target.key, 0, self.run.patience)
            for era in shop.eras:
                shop.record_scene(repo, "auditor", era, is_final=True)

    def _audit(self) -> None:
        token = self._ask("latest", {})["token"]
        self.target.recorder.add("final", token=token, root=self.root, nodes=self.target.urls)
        self.shell.run("verify", "--every-region", "--at", token, timeout=120)
        self._read_everything(token)
        self._ask("welcome", {})  # For the names of the nodes.
        for url in self.target.urls:
            self._ask("status", {}, url)

    def _ask(self, call: str, query: Json, url: str | None = None) -> Any:
        return self.api.insist([url] if url else self.target.urls, call, query, None, self.run.patience)

    def _pages(self, call: str, query: Json) -> list[Json]:
        """Asks another node for each page."""
        items: list[Json] = []
        cursor = None
        for url in itertools.cycle(self.target.urls):
            page = self._ask(call, {**query, "cursor": cursor, "limit": PAGE}, url)
            items += page["items"]
            if not (cursor := page.get("next")):
                break
        return items

    def _await_health(self) -> None:
        deadline = time.monotonic() + self.run.patience
        while ill := [node for node in self._ask("status", {}) if node["health"] != "ready"]:
            if time.monotonic() > deadline:
                raise GaveUp(f"not ready: {[(n['node'], n['health'], n['alarms']) for n in ill]}")
            time.sleep(0.2)

    def _read_everything(self, token: str) -> None:
        urls, at = self.target.urls, {"at": token}
        for url in urls:
            self._ask("digest", at, url)
        self._pages("list", {"path": self.root, "recursive": "true", **at})
        self._pages("conflicts", {"path": self.root, **at})
        self._ask("tags", at)
        self._ask("authors", at)
        touching = defaultdict(list)
        for operation in self._pages("log", {"label": f"run={self.root}", **at}):
            for touched in operation["files"]:
                touching[touched["file"]].append(operation["op"])
        for turn, (file, operations) in enumerate(touching.items()):
            for first in range(0, len(operations), FATES_AT_ONCE):
                fates = ",".join(operations[first : first + FATES_AT_ONCE])
                self._ask("file", {"file": file, "fates": fates, **at}, urls[(turn + first) % len(urls)])
        reads = [read for read in self.run.project.reads if read[2] != token]
        for turn, (call, query, old) in enumerate(reads[:: 1 + len(reads) // REPEATED_READS]):
            self._ask(call, {**query, "after": None, "at": old}, urls[turn % len(urls)])

    def _export(self) -> None:
        bundle = self.target.scratch / "final.bundle"
        self.shell.insist("bundle", "export", str(bundle), patience=self.run.patience)
        known = self._encodings()
        for pack in bundle_packs(bundle):
            operations: list[Json] = []
            for encoded in pack.operations:
                unsigned = encoded[:-SIGNATURE_BYTES]
                if unsigned in known:
                    operations.append({"op": known[unsigned], "parents": parents_of(encoded)})
                else:
                    # Other users' operations need only be told apart, to be counted.
                    name = hashlib.sha256(unsigned).hexdigest()[:20]
                    operations.append({"op": name, "stray": self.root.encode() in unsigned})
                if step := step_of(encoded):
                    operations[-1]["step"] = step
            self.target.recorder.add("pack", position=pack.position, rests_on=pack.rests_on, ops=operations)

    def _encodings(self) -> dict[bytes, str]:
        """Ids by unsigned bytes, for this run's operations and their parents. Python has no BLAKE3."""
        known: dict[bytes, str] = {}
        wanted: set[str] = set()
        for event in load(self.target.recorder.path):
            if event.get("call") == "operations":
                known |= {base64.b64decode(sent["bytes"]): sent["id"] for sent in event["body"]["operations"]}
            elif event.get("status") == 200 and (event["call"] == "tags" or "label" in event["query"]):
                wanted |= {item["op"] for item in event["answer"]["items"]}
        wanted |= {parent for unsigned in known for parent in parents_of(unsigned)}
        seen = set(known.values())
        while wanted := wanted - seen:
            seen.add(op := wanted.pop())
            encoded = base64.b64decode(self._ask("operation", {"id": op})["bytes"])
            known[encoded[:-SIGNATURE_BYTES]] = op
            wanted |= set(parents_of(encoded))
        return known
