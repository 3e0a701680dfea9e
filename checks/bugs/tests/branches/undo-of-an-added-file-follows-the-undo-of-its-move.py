"""On a branch, Ada moves `src` to `lib`, and Bob adds `lib/new`. Ada undoes her move, and then Bob's work.
Wrong: that is refused, though none of its lines has changed. Right: his file goes. CONTROL=1 leaves the move standing."""

from desk import *

ada = up()
create(ada, {"src/old": "old\n"})
ada.start_branch("b")
move = ada.on("b").land(ogv.move_directory("src", "lib"), message="Move")
bob = agent(ada, "bob")
bob.latest()
added = create(bob.on("b"), {"lib/new": "new\n"})
CONTROL or cli("undo", move.op, "--branch", "b")
said = run("undo", added.op, "--branch", "b")
files = tree(ada.on("b"))
verdict("new\n" not in files.values(), said, files)
