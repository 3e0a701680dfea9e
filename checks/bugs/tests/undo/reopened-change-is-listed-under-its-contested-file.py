"""A held change edits or moves `a`, and edits `b`. Only `b` is contested. It is merged by hand, and that is undone.

Wrong: `a` is then contested too, by the undone decision, and the same merge is refused.
Right: the conflict is that of `b` again, and the same merge has the same result. A later edit of `a` does contest it.
"""

from lab import *

ada = ogv.connect(cluster_up("c", *ONE)[0]["url"])


def merge_and_undo(home):
    (conflict,) = ada.conflicts(home)
    try:
        decided = ada.decide(conflict, content="merged\nb2\n")
    except ogv.Error as error:
        return conflict.path, error.code
    files = {file.path: file.text for file in ada.checkout(home)}
    ada.undo(decided.op)
    return conflict.path, files


for home, moves, deletes in ("moved", True, False), ("deleted", True, True), ("edited", False, False):
    ada.land(ogv.create(f"{home}/a", "a1\na2\n"), ogv.create(f"{home}/b", "b1\nb2\n"), message="start")
    a, b = ada.read(f"{home}/a"), ada.read(f"{home}/b")
    ada.land(b.delete() if deletes else b.replace("b1", "rival"), message="rival")
    edits = a.move(f"{home}/c") if moves else a.replace("a1", "held"), b.replace("b1", "held")
    ada.land(*edits, message="held").held or unset("the change has landed")
    taken = {f"{home}/c": a.text} if moves else {a.path: "held\na2\n"}
    for turn in range(3):
        if (got := merge_and_undo(home)) != (b.path, taken | {b.path: "merged\nb2\n"}):
            verdict(False, f"merge {turn} gives", got)

ada.land(ada.read(a.path).replace("a1", "later"), message="later")
got = merge_and_undo(home)
verdict(got == (a.path, "ambiguous"), got)
