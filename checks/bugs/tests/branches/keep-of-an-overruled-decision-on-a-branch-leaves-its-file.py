"""Al and Bob both create one path on a branch. Two decisions at once keep one file each, and the later waits in a
conflict. Ada keeps that one.
Wrong: both files are deleted, no conflict is open, and the result names no lines.
Right: the path has the file that this decision chose, or the keep is refused.
With CONTROL=1 she drops it."""

from desk import *

main, http = up(), Http()
name = main.start_branch("b").name
ada, al, bob = [it.on(name) for it in (main, agent(main, "al"), agent(main, "bob"))]
changes = [(who, who.sign(ogv.create("f", text), message="Add")) for who, text in [(al, "a\n"), (bob, "b\n")]]
for who, change in changes:
    who.send(change)
token = main.latest()
[conflict] = ada.conflicts()
held = lambda conflict: next(it.edit for it in conflict.contenders if not it.in_tree)
choices = [{"keep": held(conflict)}, {"drop": True}]
wishes = [{"at": token, "decide": {"conflict": conflict.id, **how}} for how in choices]
for status, draft in [http("drafts", {"message": "Decide", "change": [it]}, branch=name) for it in wishes]:
    need(status == 200, draft)
    http("operations", {"operations": http.sign(draft)})
ada.latest()
for conflict in ada.conflicts():
    with contextlib.suppress(ogv.Error):
        ada.decide(conflict, **({"drop": True} if CONTROL else {"keep": held(conflict)}))
verdict("f" in tree(ada), tree(ada), ada.conflicts())
