"""A merge adds an empty `exp/__init__.py` and a line of `app`. In one change, Bob deletes that file and starts the package `billing`.
Nothing is protected or moved. Ada undoes the merge, on a branch.
Wrong: it is refused, "as later work builds on it", for `billing/__init__.py`.
Right: the line is taken back, and `billing` stays.
With CONTROL=1 Bob's empty file has another name."""

from desk import *

ada = up()
create(ada, {"app": "app\n"})
ada.start_branch("bad")
work = ada.on("bad")
work.land(ogv.create("exp/__init__.py", ""), work.read("app").append("more\n"), message="Try")
bad = ada.submit("bad")
bob, other = ogv.connect(key=new_key("bob")), "billing/py.typed" if CONTROL else "billing/__init__.py"
bob.latest()
bob.land(bob.read("exp/__init__.py").delete(), ogv.create(other, ""), message="Billing")
ada.latest()
ada.start_branch("back")
said = run("undo", bad.op, "--branch", "back")
verdict(tree(ada.on("back")) == {"app": "app\n", other: ""}, said)
