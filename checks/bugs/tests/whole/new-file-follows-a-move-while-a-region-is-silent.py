"""Input: regional placement. Wes signs two new files in `src` with `each_file`, and Eve moves `src` to `lib`. The other region freezes, and he sends them.
Right: he is told that they wait for the move, of which his node has heard. Once kept, they are in `lib`. CONTROL=1: nothing freezes."""

from clusterlab import *

c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"src/a": "a\n", "src/b": "b\n"})
eve, wes = c.client("eve"), c.client("wes")
eve.latest(), wes.latest()
new = wes.sign(ogv.create("src/c", "c\n"), ogv.create("src/d", "d\n"), message="add", each_file=True)
eve.land(ogv.move_directory("src", "lib"), message="move").held and unset("the move was held")
CONTROL or c.signal(signal.SIGSTOP, "west-1")
landed = wes.send(new)
c.signal(signal.SIGCONT, "west-1")
is_told = [it.reason for it in landed.files] == ["its directory has been moved"] * 2
until_healed(eve, wes)
for conflict in wes.conflicts():
    wes.decide(conflict, keep=landed.op)
verdict(is_told and list(tree(wes)) == ["lib/a", "lib/b", "lib/c", "lib/d"], tree(wes), landed)
