"""All on main. Ada moves `src` to `lib`. Bob, who has seen that, adds `lib/s`, and then moves it to `src/s` with `anew`. He undoes his move, and undoes the undo.
Wrong: the redo is held behind Ada's old move, though nobody has done anything since, and the file is at neither path.
Right: it is at `src/s` again. `CONTROL=1` lets Ada move her file alone, and not its directory."""

# Known issue: Redoing a file's move into a moved directory's old name is wrongly held, leaving the file at neither path. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"src/f": "f\n"})
ada = c.client("ada")
ada.land(ada.read("src/f").move("lib/f") if CONTROL else ogv.move_directory("src", "lib"), message="Move")
bob = c.client("bob")
bob.land(ogv.create("lib/s", "s\n"), message="Add")
move = bob.land(bob.read("lib/s").move("src/s", anew=True), message="Use the old name")
before = tree(bob)
sorted(before) == ["lib/f", "src/s"] or unset(before)
redone = bob.undo(bob.undo(move.op).op)
verdict(tree(bob) == before, f"held: {redone.held}; the tree has {sorted(tree(bob))}; open: {listed(bob)}")
