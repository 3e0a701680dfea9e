# Known issue: If a branch's name is used again, or its close races its merge, a watch can tell the wrong ending or name the wrong closer. Go by `ogv branch NAME` and the log. [wrong answer]
"""Wrong answer: a watch says that Bob closed his branch, although Ada did, and names an operation that closed nothing.

Promise (docs/branches.md, "Watching a branch"): for `closed`, `op` is the close, signed by `author`.

Steps: Bob pushes to a branch, and Ada closes it. Bob pushes two more commits, one at a time, which opens it again. A watcher goes
on after a token from before the close. CONTROL=1 leaves out the last push.

Cause: `acts_since` (repo/src/watching/branches.rs) takes the newest `Act::Close` of the name for the close. A push that takes the
place of an earlier one makes such an act too."""

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
bob.commit({"a": "1\n"}), bob.push("HEAD:fix")
token = ada.latest()
close = cli("close", "fix")["op"]
for text in ["2\n"] if CONTROL else ["2\n", "3\n"]:
    bob.commit({"a": text}), bob.push("HEAD:fix")
ada.latest()
events = [it for update in ada.watch(branch="fix", after=token, timeout=0) for it in update.branches]
heard = [(it.author, it.op == close) for it in events if it.event == "closed"]
verdict(heard == [("ada", True)], "Ada closed it; the watch names (author, is it her close):", heard)
