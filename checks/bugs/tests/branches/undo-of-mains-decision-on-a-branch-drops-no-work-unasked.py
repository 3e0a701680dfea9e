"""Al and Bob change one line on main, and Ada keeps Bob's. She undoes that decision on a branch.
Wrong: the branch takes Bob's line out, and no conflict has it. Right: that is refused until she names a path, and then he is named."""

from on_branch import *

main = up()
create(main, {"f": "1\n2\n3\n"})
al, bob = agent(main, "al"), agent(main, "bob")
for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
    who.land(edit, message="Edit")
main.latest()
decision = main.decide(main.conflicts()[0], keep="bob")
ada = main.on(main.start_branch("b").name)
try:
    ada.undo(decision.op)
    verdict(False, tree(ada))
except ogv.Error as error:
    error.code == "ambiguous" and "BOB" in tree(ada)["f"] or verdict(False, error)
dropped = [it.author for it in ada.undo(decision.op, paths=["f"]).dropped]
verdict(dropped == ["bob"] and tree(ada)["f"] == "1\nAL\n3\n", dropped, tree(ada))
