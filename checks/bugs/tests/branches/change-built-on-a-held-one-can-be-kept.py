"""Two files came in one change. Bob signs an append to one, and another on top of it.
Ada's append has come first, so his are held. He keeps all blocks.
Wrong: his second has no side in the conflict, and deciding it is refused, as its version "is not known".
Right: the file has all three lines, as on main.
With CONTROL=1 they work on main.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n", "g": "g\n"})
name = "main" if CONTROL else ada.start_branch("work").name
hers, his = ada.on(name), agent(ada, "bob").on(name)
file = his.read("f")
hers.land(hers.read("f").append("a\n"), message="Hers")
time.sleep(3.1)  # So her line stays.
first = his.sign(file.append("b\n"), message="First")
second = his.sign(first.applied_to(file).append("c\n"), message="Second")
need(his.send(first).held and his.send(second).held, "his changes are not held")

try:
    for _ in range(2):
        for conflict in his.conflicts():
            his.decide(conflict, keep_all=True)
except ogv.Error as error:
    verdict(False, error, tree(his))
verdict(sorted(tree(his)["f"].split()) == list("12abc"), tree(his))
