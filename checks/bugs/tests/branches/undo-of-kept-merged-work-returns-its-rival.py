"""Bob changes `timeout = 10` to 30 on a branch, and Ada changes it to 20 on main. The conflict is decided by keeping Bob's side, and the branch is merged. Then Bob's work is undone.
Wrong: the line is `timeout = 10`, which Ada had replaced. Her edit, which nobody has undone, is in neither the tree nor a conflict, and the result says nothing of it.
Right: as on main, the rival's line returns, or else the undo is refused. `CONTROL=1` has Bob land on main, where his edit is held and then kept."""

# Known issue: Undoing merged work that won a conflict restores the original line, silently losing main's competing edit. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "a\nb\ntimeout = 10\nc\nd\n"})
ada, bob, where = c.client("ada"), c.client("bob"), "main" if CONTROL else "b"
CONTROL or bob.start_branch("b")
edit = bob.on(where).read("f").replace("10", "30")
ada.land(ada.read("f").replace("10", "20"), message="Twenty")
time.sleep(2.5)
work = bob.on(where).land(edit, message="Thirty")
ada.latest()
(conflict,) = ada.on(where).conflicts()
ada.on(where).decide(conflict, keep="bob")
CONTROL or ada.submit("b")
line = lambda: tree(ada)["f"].splitlines()[2]
line() == "timeout = 30" or unset(line())

status, undone = run("undo", work.op, who="ada")
told = undone if status else {key: undone[key] for key in ("left", "dropped", "conflicts")}
verdict(line() == ("timeout = 30" if status else "timeout = 20") or listed(ada), line(), told)
