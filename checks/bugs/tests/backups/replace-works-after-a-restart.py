# Known issue: With one seat dead and another restarted, no wide change lands and `cluster replace` fails. Replace before any restart. [broken promise]
"""Input: three nodes. One machine is gone for good, and one of the other two restarts with its disk intact. The admin
follows "One machine" in docs/operating.md: `cluster replace DIR NODE ADDRESS`.
Happens: the restarted seat casts no vote until it has heard from the dead one, so no layout can be chosen, for ever.
Nor does it count for `latest`, so meanwhile no change to several files can land.
Right: two seats of three are up, and the docs say that a change needs only "most seats of most groups"."""

import socket

from clusterlab import *

c = Cluster()
c.fill({"a": "old\n", "b": "old\n"})
ada = c.client("ada", timeout=10)
c.kill("north-1", "west-1")
shutil.rmtree(c.data("north-1"))
c.start("west-1")
if not until(lambda: c.status().get("west-1", {}).get("health") == "recovering", 30):
    unset("west did not come back")
try:
    change = (
        "held" if ada.land(*(ada.read(path).write("new\n") for path in "ab"), message="two").held else "ok"
    )
except ogv.Error as error:
    change = str(error)[:100]
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    port = free.getsockname()[1]
status, answer = c.admin("replace", "north-1", f"127.0.0.1:{port}", "--timeout", "20")
verdict(
    status == 0 and change == "ok",
    {"change to two files": change, "replace": answer["error"]["message"] if status else "ok"},
)
