"""Al and Bob both create one path on a branch. Two decisions are drafted before either is saved: one keeps the file that
waits, and the other drops it, which keeps its rival.
Wrong: both land, neither is held, and both files are deleted, with no conflict.
Right: one wins, and the other is held or refused (conflicts.md, "When two decisions disagree").
With CONTROL=1 it all happens on main."""

from on_branch import *

main, http = up(), Http()
name, ada, al, bob = three_authors(main)
for who, change in [(who, who.sign(ogv.create("f", text), message="Add")) for who, text in [(al, "a\n"), (bob, "b\n")]]:
    who.send(change)
token = main.latest()
[conflict] = ada.conflicts()
[held] = [it.edit for it in conflict.contenders if not it.in_tree]
wishes = [{"at": token, "decide": {"conflict": conflict.id, **how}} for how in ({"keep": held}, {"drop": True})]
for status, draft in [http("drafts", {"message": "Decide", "change": [it]}, branch=name) for it in wishes]:
    need(status == 200, draft)
    http("operations", {"operations": http.sign(draft)})
verdict("f" in tree(ada) or ada.conflicts(), tree(ada), ada.conflicts())
