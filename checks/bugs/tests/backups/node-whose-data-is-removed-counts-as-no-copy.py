"""Someone removes east's data directory while its node runs. Half a minute later west is rebooted, and Ada lands.
Wrong: east is `ready` with no alarm, and goes on writing to files that have no name. So her change is acknowledged with one copy.
Right: east has its packs on disk again, or else her change is not confirmed. `CONTROL=1` removes nothing."""

from storelab import *

c = Cluster()
ada = c.client("ada", timeout=8)
ada.land(ogv.create("first", "text\n"), message="Start")
let_views_commit(c.dir)
CONTROL or shutil.rmtree(c.data("east-1"))
is_sound = lambda: c.logs("east-1") or c.page("east-1", "healthz")[0] != 200
until(is_sound, 30, 0.5)
c.kill("west-1")
try:
    ada.land(ogv.create("second", "text\n"), message="Add")
except ogv.Error as error:
    verdict(not CONTROL and error.retryable, error)
copies = [node for node in ("east-1", "north-1") if c.logs(node)]
verdict(len(copies) == 2, "it is acknowledged, and these have pack logs:", copies, c.page("east-1", "healthz"))
