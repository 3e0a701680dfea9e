"""Bob's edit on a branch clashes with main. Ada keeps it, or drops it, then undoes that decision, and then her undo.
Wrong: after the first undo his edit is in no tree and no conflict. Right: the conflict is open again, and the redo decides it as before."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"keep": "old\n", "drop": "old\n"})
ada, bob, wrong = c.client("ada"), c.client("bob"), []
for name, choice, decided in ("keep", {"keep": "bob"}, "bob\n"), ("drop", {"drop": True}, "main\n"):
    bob.start_branch(name)
    bob.on(name).land(bob.on(name).read(name).write("bob\n"), message="Bob")
    ada.land(ada.read(name).write("main\n"), message="Main")
    ada.latest()
    work = ada.on(name)
    (conflict,) = work.conflicts()
    last = work.decide(conflict, **choice)
    for wanted in ("main\n", ["bob"]), (decided, []), ("main\n", ["bob"]):
        last = work.undo(last.op)
        held = [it.author for each in work.conflicts() for it in each.contenders if not it.in_tree]
        if (work.read(name).text, held) != wanted:
            wrong.append((name, work.read(name).text, held))
verdict(not wrong, wrong)
