"""On a branch, Bob deletes `password` and edits `notes` in one change, and lands one more. Ada deletes `password` on main too. Bob drops his delete, and the branch is merged.
Then his first change is undone on main.
Wrong: `password` is back, though Bob's delete was dropped and never reached main, and nobody has undone Ada's. Right: it stays deleted.
`CONTROL=1` leaves out Bob's second change."""

# Known issue: Undoing a merged change whose delete was dropped can bring back the file, though someone else deleted it on main. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"password": "hunter2\n", "notes": "notes\n"})
ada, bob = c.client("ada"), c.client("bob")
bob.start_branch("b")
work = bob.on("b")
first = work.land(work.read("password").delete(), work.read("notes").append("more\n"), message="Tidy up")
CONTROL or work.land(ogv.create("other", "other\n"), message="Other work")
ada.land(ada.read("password").delete(), message="Remove the password")
bob.latest()
for conflict in work.conflicts():
    work.decide(conflict, drop=True)
bob.submit("b")
"password" in tree(bob) and unset("it is not deleted")

status, undone = run("undo", first.op, who="bob")
verdict("password" not in tree(bob), tree(bob))
