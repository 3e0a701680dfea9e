# Input: a second admin is granted after a pack that is later lost. The first admin's `accept-loss --yes` is killed just after its vote.
# Right: the second admin can run it to its end, as the manual says.
from rescue import *

serve("ada")
log = log_of(land_unrelated)
new_key("second", "--admin")
damage(log)
(layout,) = Path(server.dir).glob("nodes/*/data/layout")
old, first = layout.read_bytes(), spawn(OGV, "cluster", "accept-loss", server.dir, "--yes")
until(lambda: layout.read_bytes() != old, 30, 0.001) or unset("there was no vote")
first.kill()
until(lambda: "set aside" in str(server.admin("status")), 30) or unset("the view was not rebuilt")
take_over = lambda: server.admin("accept-loss", "--yes", "--key", ROOT / "second.key")
verdict(until(lambda: not take_over()[0], 30, 1) and not run("ls", who="ada")[0], take_over())
