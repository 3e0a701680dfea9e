"""Input: `src` is moved to `lib`, where Eve then adds `new`. Wes had signed `src/new`, which now waits. A program lists that conflict, and reads its sides.
Without the fix: the list names the move as the rival, and the sides name Eve's file, so Python raises a `KeyError`. Right: it gets the sides."""

from clusterlab import *

c = Cluster(*ONE)
c.fill({"src/a": "a\n", "src/b": "b\n"})
eve, wes = c.client("eve"), c.client("wes")
new = wes.sign(ogv.create("src/new", "wes\n"), message="Wes's")
eve.land(ogv.move_directory("src", "lib"), message="Move")
eve.land(ogv.create("lib/new", "eve\n"), message="Eve's")
wes.send(new).held or unset("it is not held")
(conflict,) = wes.conflicts()
got = conflict.text, [each.message for each in conflict.contenders]
verdict(got == ("eve\n", ["Eve's", "Wes's"]), got)
