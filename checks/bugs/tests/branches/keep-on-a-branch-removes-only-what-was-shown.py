"""On a branch, Bob adds a module and a line to `index`, where he is held. Ada lists the conflict, and keeps her side, which is in the tree.
Wrong: his module is deleted, though neither `ogv conflicts` nor the `Conflict` names it.
Right: a decision "changes only what was shown" (conflicts.md), so it is named or it stays. CONTROL=1 is on main."""

from desk import *

ada = up()
create(ada, {"index": "old\n"})
name = "main" if CONTROL else ada.start_branch("work").name
hers, his = ada.on(name), agent(ada, "bob").on(name)
index = his.read("index")
hers.land(hers.read("index").append("ada\n"), message="Hers")
his.latest()
need(his.land(index.append("bob\n"), ogv.create("module.py", "work\n"), message="His").held, "it is not held")
before, [conflict] = tree(hers), hers.conflicts()
shown = printed("conflicts", "--branch", name).decode() + str(conflict.paths)
shown += str([(it.proposes, it.sides) for it in conflict.contenders])
hers.decide(conflict, keep="ada")
verdict("module.py" in shown or tree(hers) == before, shown, tree(hers))
