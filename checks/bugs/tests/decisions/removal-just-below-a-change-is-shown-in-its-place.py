"""Ada moves `a` down past `b`, and takes that back. So she changes two places, with one line between them. Bob's stale edit is held.
Wrong: the listing has her removal one line too low, and keeping Bob's edit puts `a` there, below `c`.
Right: the removal is shown just after `b`. If she took the move back by an edit, the keep gives Bob's file. If by an undo, it adds
Bob's line, and leaves `a` where the undo has put it."""

from desk import *

FIRST = "top\na\nb\nc\nend\n"
ada = up()
create(ada, {"undo": FIRST, "edit": FIRST})
bob = agent(ada, "bob")


def after_keep(path):
    moved = ada.land(ada.read(path).write("top\nb\na\nc\nend\n"), message="Move")
    bob.latest()
    stale = bob.read(path)
    if path == "undo":
        ada.undo(moved.op)
    else:
        file = ada.read(path)
        ada.land(file.splice(1, 1, "a\n"), file.splice(2, 3, ""), message="Move back")
    time.sleep(2.5)  # A stale edit is held only once the race is over.
    held = bob.land(stale.splice(1, 1, "bob\n"), message="Add")
    ada.latest()
    [conflict] = cli("conflicts")["conflicts"]
    removals = [side["line"] for it in conflict["contenders"] for side in it["sides"] if side["base"] == "a\n"]
    need(removals, f"the {path} removes no `a`: {conflict}")
    ada.decide(ada.conflicts()[0], keep=held.op)
    return removals, " ".join(ada.read(path).text.split())


got = [after_keep("undo"), after_keep("edit")]
verdict(got == [([4], "top a bob b c end"), ([4], "top bob b a c end")], got)
