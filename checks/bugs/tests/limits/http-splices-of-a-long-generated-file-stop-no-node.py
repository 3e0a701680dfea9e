"""Steps: a node may use 1 GiB. A generated file has seven million empty lines, and four HTTP drafts at once each change one.
Wrong: the node aborts, as such an edit spends every line. Right: each is drafted or refused. CONTROL=1 does not mark the file."""

from signing import NO_ANSWER
from stress import *

(node,) = up(memory=1 << 30)
repo = ogv.connect(timeout=120)
repo.land(ogv.create(".ogvrules", "" if CONTROL else "large=whole\n"), message="Mark")
at = repo.land(ogv.create("large", "\n" * 7_000_000), message="Add").token
change = {"path": "large", "at": at, "splices": [{"start": 5, "end": 6, "text": "x\n"}]}


def draft(_):
    try:
        error = Http(node, ROOT / "home/key.json").call("drafts", {"message": "Edit", "change": [change]}).get("error")
        return error and error["code"]
    except NO_ANSWER:
        return "no answer"


with ThreadPoolExecutor(4) as pool:
    codes = set(pool.map(draft, range(4)))
verdict(node.is_up() and codes <= {None, "too_large", "overloaded"}, codes, node.peak_mib() if node.is_up() else "")
