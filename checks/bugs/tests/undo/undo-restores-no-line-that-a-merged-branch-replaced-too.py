# Known issue: If you undo a change whose lines a merged branch has replaced too, the old lines come back in silence. Check with `ogv blame`. [wrong answer]
"""Wrong answer: an undo brings back, in silence, a line that another author's merged branch has replaced too.

Main and a branch both rewrite one line. The branch's conflict is decided with `--all`, and it is merged. Undoing main's change then
puts the old line back beside the branch's new one, with nothing under `left`. With three real pairs of pull requests, the
Python file no longer parsed. If the same conflict is decided on main, the undo leaves the old line out.

Promise (docs/conflicts.md, "ogv undo"): lines are restored "unless ... an edit that stays removed them too. A held edit that was
kept counts, even if that changed no line." docs/branches.md: "A keep and `--all` follow main's rules".

Steps: Al and Bo each replace `old`, Bo on a branch. All is kept, the branch is merged, and Al's change is undone on main.
CONTROL=1 has Bo land on main, as in line-that-a-kept-rival-removed-stays-out.py.

Cause: a decision on a branch is a plain edit of the file as it stands, and the merge carries only that. So main never learns
that Bo's stuck edit had removed `old`, and `is_kept_out` (edit/src/undoing/restore.rs) finds no second remover."""

from desk import *

ada = up()
al, bo = agent(ada, "al"), agent(ada, "bo")
create(ada, {"f": "top\nold\nend\n"})
al.latest(), bo.latest()
CONTROL or bo.start_branch("bo", message="Bo's")
work = bo if CONTROL else bo.on("bo")

edit = work.read("f").replace("old", "bo")
CONTROL or work.land(edit, message="Bo's")
first = al.land(al.read("f").replace("old", "al"), message="Al's")
CONTROL and work.land(edit, message="Bo's")
work.latest()
work.decide(work.conflicts()[0], keep_all=True)
CONTROL or bo.submit("bo")
need(tree(ada)["f"] == "top\nal\nbo\nend\n", "both lines should be in main")

status, said = run("undo", first.op)
text = tree(ada)["f"]
is_told = status != 0 or bool(said["left"] or said["conflicts"])
verdict("old" not in text or is_told, repr(text), "exit:", status, "left:", status or said["left"])
