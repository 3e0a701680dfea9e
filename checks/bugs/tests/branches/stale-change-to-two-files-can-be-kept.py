"""On a branch, Bob reads `a` and `b`, and Ada changes both. He looks at `b` again, and lands his edits of both. Only `a` clashes.
Wrong: the conflict is of kind `name`, shows neither side, and his cannot be kept: its version "is not known".
Right: it is kept. CONTROL=1: he does not look again."""

from desk import *

ada = up()
create(ada, {"a": "old\n", "b": "1\n2\n3\n4\n"})
hers = ada.on(ada.start_branch("work").name)
his = agent(ada, "bob").on("work")
a, b = his.read_many(["a", "b"])
hers.land(hers.read("a").write("ada\n"), hers.read("b").replace("1", "ada"), message="Hers")
his.latest()
CONTROL or his.read("b")
need(his.land(a.write("bob\n"), b.append("bob\n"), message="His").held, "his change is not held")
[conflict] = his.conflicts()
try:
    his.decide(conflict, keep="bob")
except ogv.Error as error:
    verdict(False, conflict.kind, error)
verdict(tree(his)["a"] == "bob\n")
