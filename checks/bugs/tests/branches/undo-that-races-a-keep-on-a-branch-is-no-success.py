"""Bob's edit is held on a branch. A decision that keeps it and an undo of it are drafted before either is saved. Then the same
happens in another file, with a drop in place of the undo.
Wrong: all four land and none is held, but Bob's line is in both files, with no conflict, ready to be merged.
Right: the loser waits in a conflict, is held or is refused (conflicts.md, "When two decisions disagree").
With CONTROL=1 it all happens on main."""

from on_branch import *

main, http = up(), Http()
create(main, {"undone": "1\n2\n3\n", "dropped": "1\n2\n3\n"})
name, ada, al, bob = three_authors(main)


def lands(draft):
    status, answer = http("operations", {"operations": http.sign(draft), "outcome": True})
    return status == 200 and not answer["outcome"]["held"]


wrong = []
for path in ("undone", "dropped"):
    for who, edit in [(al, al.read(path).replace("2", "AL")), (bob, bob.read(path).replace("2", "BOB"))]:
        who.latest()
        held = who.land(edit, message="Edit")
    token = main.latest()
    [conflict] = ada.conflicts(path)
    decide = lambda **how: {"change": [{"at": token, "decide": {"conflict": conflict.id, **how}}]}
    wishes = decide(keep="bob"), {"undo": {"op": held.op}} if path == "undone" else decide(drop=True)
    drafts = [http("drafts", {"message": "Decide", **it}, branch=name, after=token)[1] for it in wishes]
    landed = [lands(it) for it in drafts]
    if all(landed) and "BOB" in tree(ada)[path] and not ada.conflicts(path):
        wrong.append(path)
verdict(not wrong, wrong, tree(ada))
