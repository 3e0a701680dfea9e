"""An author whose branch was closed hears so, although a later branch of that name has been merged.

Promise (docs/branches.md, "Watching a branch"): a watch goes on `--after` a token "with no gap", `closed` means that the work was
given up, and `--mine` tells of branches that have your key's work.

Steps: Bob lands on the branch `fix`, and keeps the token. Ada closes it. Eve starts a new `fix`, which is merged. Bob goes on
watching after his token, by name and with `mine`. CONTROL=1 leaves Eve's branch open, and Bob then hears `closed`.
"""

from desk import *

ada = up()
create(ada, {"README": "A shop\n"})
bob, eve = agent(ada, "bob"), agent(ada, "eve")
bob.start_branch("fix"), bob.on("fix").land(ogv.create("bob.py", "x\n"), message="Bob's fix")
token = bob.latest()
ada.latest(), ada.close_branch("fix")
eve.latest(), eve.start_branch("fix"), eve.on("fix").land(ogv.create("eve.py", "x\n"), message="Eve's fix")
CONTROL or eve.submit("fix")
bob.latest()
need("bob.py" not in tree(ada), "main has Bob's work")
heard = [
    [it.event for update in bob.watch(after=token, timeout=0, **which) for it in update.branches]
    for which in ({"branch": "fix"}, {"branches": True, "mine": True})
]
verdict(all("closed" in it for it in heard), "Bob's work was given up, and he hears", heard)
