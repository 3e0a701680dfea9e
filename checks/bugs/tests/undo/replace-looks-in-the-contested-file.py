"""B's held change edits a contested line of `f`, and moves `f` to `g`, which is taken. The decider replaces the contested line.
Wrong: it is refused as if that text were not there. Right: it is done, or the refusal says that the path is taken."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
change = B.repo.sign(f.write(lines("1 b 2")), f.move("g"), message="Edit")
A.put(f, "1 contested 2")
files(g="other")
B.repo.send(change)
conflict = only_conflict()
try:
    said = "done" if C.post(C.draft_decision(conflict, old="contested\n", new="merged\n")) else ""
except AssertionError as refusal:
    said = refusal.args[0]["error"]["message"]
verdict(said == "done" or "claim" in said or "taken" in said, f"said {said!r}")
