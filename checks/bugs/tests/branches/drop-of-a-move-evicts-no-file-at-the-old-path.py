"""A branch adds `a`, moves it to `b`, and adds another `a`. Main then takes `b`, and the held move is dropped.
Wrong: the first file goes back, and pushes the second out of the tree. Right: the tree stays as it is, and the result names what is dropped."""

from desk import *

ada = up()
ada.start_branch("work")
work = ada.on("work")
create(work, {"a": "first\n"})
work.land(work.read("a").move("b"), message="Move")
create(work, {"a": "second\n"}), create(ada, {"b": "main\n"})
before = tree(work)
result = work.decide(work.conflicts()[0], drop=True)
dropped = result.dropped + result.removed
verdict(tree(work) == before and dropped and not work.conflicts(), before, tree(work), dropped)
