"""Bob signs a new file `e/own`. Ada then moves the directory `d` to `e`, his file arrives, and she undoes her move.
Wrong: his file goes to `d/own`, though he made it before her move. Right: it stays. With CONTROL=1 it arrives first."""

from desk import *

ada = up()
bob = agent(ada, "bob")
create(ada, {"d/a": "a\n"})
bob.latest()
his = bob.sign(ogv.create("e/own", "own\n"), message="Add")
CONTROL and bob.send(his)
time.sleep(0.5)  # The stamps differ.
ada.latest()
move = ada.land(ogv.move_directory("d", "e"), message="Move")
bob.send(his), ada.latest()
ada.undo(move.op)
got = sorted(tree(ada))
verdict(got == ["d/a", "e/own"], got)
