# Input: 3,000 stale appends are held in one conflict of a small file, and 8,000 appends land after them. One `GET /v1/conflict`.
# Wrong: the node, which has a limit of 4 GiB on its data, aborts for lack of memory. The file has 60 KB.
# Right: the node keeps to its budget, and answers or refuses.
from stress import *

(node,) = up(memory=4 << 30)
repo = hot_conflict(80 if CONTROL else 8000)
try:
    got = sorted(Http(node, ROOT / "late.key").call("conflict", id=repo.conflicts()[0].id))
except OSError as error:
    got = repr(error)
    time.sleep(3)
died = [line for line in node.log.read_text().splitlines() if "memory allocation" in line][:1]
verdict(node.is_up(), f"{got}; exit status of the node {node.process.poll()} {died}")
