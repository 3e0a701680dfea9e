"""Once the faults are over: waits for the cluster to converge, and records all that it then holds."""

import hashlib
import itertools
import time
from collections import defaultdict
from typing import Any

from ..second.second.decoding import decode
from ..second.second.operations import Change
from .access import Api, GaveUp, Shell
from .formats import SIGNATURE_BYTES, bundle_packs, parents_of
from .load import Load
from .record import Json, load
from .workshop import connect

FATES_AT_ONCE = 50
PAGE = 100
REPEATED_READS = 200
STEPS = ("publish", "void", "withdraw", "renew")
LONGEST_OF_THE_WORKSHOP = 20_000


class Ending:
    def __init__(self, run: Load) -> None:
        self.run, self.target, self.root = run, run.target, run.project.root
        self.api = Api(self.target, "auditor", self.target.key)
        self.shell = Shell(self.target, "auditor", self.target.key)
        self.changes: dict[bytes, bytes] = {}
        """The change that each attempt is at."""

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
        known = self._known()
        for pack in bundle_packs(bundle):
            operations = [self._describe(encoded, known) for encoded in pack.operations]
            self.target.recorder.add("pack", position=pack.position, rests_on=pack.rests_on, ops=operations)

    def _describe(self, encoded: bytes, known: set[str]) -> Json:
        """A `sequel` is a step of a claim, a later attempt or a hold, with the operations that it follows."""
        is_ours = self.root.encode() in encoded
        if not is_ours and len(encoded) > LONGEST_OF_THE_WORKSHOP:
            # Other users' operations need only be told apart, to be counted.
            return {"op": hashlib.sha256(encoded[:-SIGNATURE_BYTES]).hexdigest()[:20]}
        op = decode(encoded)
        described: Json = {"op": op.id.hex(), "is_claim": bool(op.claim) or op.is_change}
        if op.step:
            described["sequel"] = STEPS[op.step[1]], [self.changes.get(op.step[0], op.step[0]).hex()]
            described |= {"ends": op.step[0].hex(), "stamp": op.stamp}
        elif op.refuses:
            described["sequel"] = "refuse", [op.refuses.hex()]
        elif op.claim and op.claim.first:
            described["sequel"] = "attempt", [op.claim.first.first.hex()]
            self.changes[op.id] = op.claim.first.first
        elif op.holds:
            described["sequel"] = "hold", [held.edit.op.hex() for held in op.holds]
        if is_ours:
            described["parents"] = parents_of(encoded)
            described["stray"] = described["op"] not in known and "sequel" not in described
        elif named := {it for edit in op.edits if isinstance(edit, Change) for it in edit.referenced}:
            described["builds_on"] = sorted(it.hex() for it in named)
        return described

    def _known(self) -> set[str]:
        """The operations that were sent over HTTP, and those of the command line, which are tags or are in the log."""
        known: set[str] = set()
        for event in load(self.target.recorder.path):
            if event.get("call") == "operations":
                known |= {sent["id"] for sent in event["body"]["operations"]}
            elif event.get("status") == 200 and (event["call"] == "tags" or "label" in event["query"]):
                known |= {item["op"] for item in event["answer"]["items"]}
        return known
