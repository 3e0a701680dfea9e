""""A delete is always taken" (requests.md), and a move or a change of mode compares no lines.
Steps: a node may use 1 GiB. A file of 8 MB has two million numbers. Drafts over HTTP move it, delete it, and set its mode.
Wrong: each is refused for good, with advice to do it in parts. Right: each is drafted. CONTROL=1 puts ten numbers on a line."""

from stress import *

(node,) = up(memory=1 << 30)
repo = ogv.connect(timeout=120)
text = "".join(f"{n % 1000}{' ' if CONTROL and n % 10 else chr(10)}" for n in range(2_000_001))
repo.land(ogv.create("numbers", text), message="Add")
refused = []
for step in {"move_to": "other"}, {"delete": True}, {"mode": "executable"}:
    change = {"message": "Change", "change": [{"path": "numbers", "at": repo.token, **step}]}
    if error := Http(node, ROOT / "home/key.json").call("drafts", change).get("error"):
        refused.append((*step, error["code"]))
verdict(not refused, refused)
