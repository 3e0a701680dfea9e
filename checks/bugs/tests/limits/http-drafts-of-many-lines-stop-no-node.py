"""A node's memory is bounded, and what does not fit is refused (requests.md, "Memory").
Steps: a node may use 1 GiB. One HTTP draft decides a conflict with four million empty lines, which is a body of 8 MB.
Another, of a hundred bytes, undoes the creation of such a file. Each comes alone.
Wrong: the node aborts. Right: each is drafted or refused. CONTROL=1 has as many bytes, in lines of a hundred."""

from signing import NO_ANSWER
from stress import *

MEMORY, TEXT = 1 << 30, ("x" * 99 + "\n") * 40_000 if CONTROL else "\n" * 4_000_000
(node,) = up(memory=MEMORY)
repo = ogv.connect(timeout=120)
repo.land(ogv.create("small", "a\nb\nc\n"), message="Add")
seen = repo.read("small")
repo.land(seen.splice(1, 2, "first\n"), message="Edit")
repo.land(seen.splice(1, 2, "second\n"), message="Edit too")
(conflict,) = repo.conflicts()
added = repo.land(ogv.create("large", TEXT), message="Add")
DRAFTS = {
    "a decision": {"change": [{"at": added.token, "decide": {"conflict": conflict.id, "text": TEXT}}]},
    "an undo": {"undo": {"op": added.op}},
}

aborted = []
for name, draft in DRAFTS.items():
    try:
        error = Http(node, ROOT / "home/key.json").call("drafts", {"message": "Draft", **draft}).get("error")
        error and error["code"] != "too_large" and unset(error)
    except NO_ANSWER:
        until(lambda: not node.is_up(), 30) or unset("the node runs, and gave no answer")
        aborted.append((name, node.process.poll()))
        node.start(memory=MEMORY)
        ready(60) or unset("it did not start again")
verdict(not aborted, aborted)
