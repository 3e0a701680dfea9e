"""Al and Bob change one line on main, and Ada keeps Bob's. The path is then protected, so she undoes her decision on a branch,
and submits that.
Wrong: Bob's line is in neither the tree nor a conflict, and neither result names it.
Right: the conflict is open again, or at least "the result tells whose lines it removed or dropped" (conflicts.md).
With CONTROL=1 she undoes it on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n"})
al, bob = agent(main, "al"), agent(main, "bob")
for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
    who.land(edit, message="Edit")
main.latest()
decision = main.decide(main.conflicts()[0], keep="bob")
CONTROL or cli("protect", "f")
ada = main if CONTROL else main.on(main.start_branch("b").name)
try:
    undo = ada.undo(decision.op)
except ogv.Error as refusal:
    verdict("BOB" in tree(ada)["f"], refusal)
if ada.conflicts() or undo.left or any(it.author == "bob" for it in undo.removed + undo.dropped):
    verdict(True, undo)
ogv.connect(key=new_key("eve")).approve("b")
merge = main.submit("b")
verdict(main.conflicts() or merge.left or merge.removed or merge.dropped, tree(main), main.conflicts())
