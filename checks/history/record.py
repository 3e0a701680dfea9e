"""The record: one JSON event on each line. The checks read nothing else.

| `type`     | What happened |
|------------|---------------|
| `began`    | The first event. The times of all others count from its `unix_time`. |
| `survey`   | Every node's place and health, about once a second |
| `call`     | An HTTP request and its answer. `status` is 0 if none came. |
| `command`  | A run of `ogv`, its exit status and its output |
| `trespass` | The same as `call`, for a request that must be refused. `preparation` is that key's before then. |
| `probe`    | Whether a node served a client while a fault held |
| `change`   | What a client meant by an operation, written before it is sent |
| `decision` | The draft that an agent got for a decision on some files, which has no operations if it came too late |
| `checkout` | A file as a working copy had it after a sync |
| `act`      | What an author in the workshop meant by a change, was shown, and was told |
| `scene`    | The files and conflicts of one of the workshop's eras, at one cut |
| `undoing`  | A file before a change, after it, after its undo, and after the undo of that |
| `refusal`  | An author's call that was refused for good |
| `fault`    | A fault, from when it had taken hold until just before it was undone |
| `stop`     | The regions in which nodes were just killed or paused |
| `recovery` | From just before a fault until every node was ready again |
| `calm`     | A time with every node ready and no fault |
| `bench`    | What the benchmark counted, if it ran beside the clients |
| `trouble`  | Something that should have happened and did not, such as a node becoming ready |
| `final`    | The token at which the last reads are made, and the nodes |
| `pack`     | One pack of the bundle that was exported at the end |
"""

import json
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class Recorder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = path.open("w", encoding="utf-8")
        self._lock = threading.Lock()
        self._began = time.monotonic()
        self.add("began", unix_time=time.time())

    def now(self) -> float:
        return time.monotonic() - self._began

    def add(self, kind: str, /, **fields: Any) -> Json:
        event = {"type": kind, "end": self.now(), **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            print(line, file=self._file, flush=True)
        return event

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> list[Json]:
    """Each event gets its `line`, by which a violation cites it."""
    with path.open(encoding="utf-8") as lines:
        return [{**json.loads(text), "line": number} for number, text in enumerate(lines, 1)]
