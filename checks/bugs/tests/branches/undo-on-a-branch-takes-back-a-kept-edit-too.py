"""On each of two branches, Bob lands one change to two files. Main changes the same line in one of them, and Ada decides that conflict by keeping Bob's side.
Then she undoes Bob's change: on one branch by its id, and on the other with `--author bob`.
Wrong: each undo succeeds, with nothing under `left`, but takes back only the file that had no conflict. Half of Bob's change stays, under his name.
Right: all of it goes, or the undo is refused, or it says what it has left. `CONTROL=1` lets main change another line, so there is no conflict."""

# Known issue: Undoing a change on a branch silently leaves in place the part that was kept in a conflict with main. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({f"{name}/{file}": numbers(9) for name in ("id", "author") for file in ("def", "use")})
ada, bob = c.client("ada"), c.client("bob")
wrong = []
for name in "id", "author":
    bob.start_branch(name)
    work, paths = bob.on(name), [f"{name}/def", f"{name}/use"]
    change = work.land(*(work.read(path).splice(4, 5, "renamed\n") for path in paths), message="Rename")
    at = 0 if CONTROL else 4
    ada.land(ada.read(paths[0]).splice(at, at + 1, "main\n"), message="Main moves")
    ada.latest()
    for conflict in ada.on(name).conflicts():
        ada.on(name).decide(conflict, keep="bob")
    with_bobs = lambda: ada.latest() and [p for p in paths if any(it.author == "bob" for it in ada.on(name).blame(p))]
    with_bobs() == paths or unset("Bob's change is not on the branch")

    what = [change.op] if name == "id" else ["--author", "bob"]
    status, undone = run("undo", *what, "--branch", name, who="ada")
    if status == 0 and with_bobs() and not undone["left"]:
        wrong.append(f"the undo by {name} left Bob's line in {with_bobs()}, and `left` is empty")
verdict(not wrong, "; ".join(wrong) or "no half of the change stays unnoticed")
