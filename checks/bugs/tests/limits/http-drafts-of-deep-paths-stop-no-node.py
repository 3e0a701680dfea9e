"""A node's memory is bounded, and what does not fit is refused (requests.md, "Memory").
Steps: a node may use 1 GiB. Eight HTTP drafts come at once. Each adds 9,000 empty files, 240 directories deep, and has 5 MB.
Wrong: the node aborts. Right: each is drafted or refused. CONTROL=1 has paths as long, and two directories deep."""

from signing import NO_ANSWER
from stress import *

(node,) = up(memory=1 << 30)
below = ("d" * 239 + "/") * 2 if CONTROL else "d/" * 240
draft = {"message": "Add", "create": [{"path": f"{below}{n}", "text": ""} for n in range(9000)]}


def answer(_):
    try:
        return Http(node, ROOT / "home/key.json").call("drafts", draft).get("error", {}).get("code")
    except NO_ANSWER:
        until(lambda: not node.is_up(), 30)
        return "no answer"


for _ in range(3):
    with ThreadPoolExecutor(8) as pool:
        answers = set(pool.map(answer, range(8)))
    node.is_up() or verdict(False, "the node's exit status is", node.process.poll())
verdict(answers <= {None, "overloaded", "too_large"}, answers, f"the peak is {node.peak_mib()} MiB")
