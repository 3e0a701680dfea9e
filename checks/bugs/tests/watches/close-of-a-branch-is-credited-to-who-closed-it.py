"""A watch names who closed a branch, and that close, although later pushes have replaced each other.

Promise (docs/branches.md, "Watching a branch"): for `closed`, `op` is the close, signed by `author`.

Steps: Bob pushes to a branch, and Ada closes it. Bob amends and pushes twice, which opens it again. A watcher goes
on after a token from before the close. CONTROL=1 leaves out the last push.
"""

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
bob.commit({"a": "1\n"}), bob.push("HEAD:fix")
token = ada.latest()
close = cli("close", "fix")["op"]
for text in ["2\n"] if CONTROL else ["2\n", "3\n"]:
    bob.commit({"a": text}, "--amend"), bob.push("--force", "HEAD:fix")
ada.latest()
events = [it for update in ada.watch(branch="fix", after=token, timeout=0) for it in update.branches]
heard = [(it.author, it.op == close) for it in events if it.event == "closed"]
verdict(heard == [("ada", True)], "Ada closed it; the watch names (author, is it her close):", heard)
