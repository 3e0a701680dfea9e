"""Input: regional placement, and a cut. East moves `src` to `lib`. West adds `src/new`. The cut heals. CONTROL=1: no cut.
Happens: `src/new` is left alone in the old directory, and nobody is told. Right: it follows the move, or is held (conflicts.md)."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"src/a": "a\n", "src/b": "b\n"})
eve, wes = c.client("eve"), c.client("wes", "west-1")
until_healed(eve, wes)
new = wes.sign(ogv.create("src/new", "new\n"), message="add")
if not CONTROL:
    c.admin("cut", "west")
    until_apart(eve, wes)
eve.land(ogv.move_directory("src", "lib"), message="move").held and unset("the move was held")
wes.send(new)
c.admin("heal")
until_healed(eve, wes)
verdict(until(lambda: "src/new" not in tree(eve) or listed(eve), 15), tree(eve), listed(eve))
