"""Al and Bob both create one path on a branch. Ada drops the file that waits, and undoes that.
Wrong: the undo is refused, as the path is taken. Right: the conflict is open again, as on main (branches.md).
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
branch = "main" if CONTROL else main.start_branch("b").name
ada, al, bob = [(it.latest(), it.on(branch))[1] for it in (main, agent(main, "al"), agent(main, "bob"))]
for who, change in [(who, who.sign(ogv.create("f", text), message="Add")) for who, text in [(al, "a\n"), (bob, "b\n")]]:
    who.send(change)
ada.latest()
decision = ada.decide(ada.conflicts()[0], drop=True)
try:
    ada.undo(decision.op)
except ogv.Error as error:
    verdict(False, error)
verdict(len(ada.conflicts()) == 1)
