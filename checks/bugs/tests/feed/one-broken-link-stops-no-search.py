# Input: six nodes in one region. Only the link between east-1 and east-6 is cut. An HTTP agent asks east-1 for a search, the log and the conflicts.
# Without the fix: all fail for as long as the link is down. Right: east-1 passes them on, as version 0.2 does. CONTROL=1 cuts nothing.
from storelab import *

c = Cluster(each=6, regions=("east",), proxied=True)
create_apart(c.client("ada", "east-2"), {f"f{n}": "needle\n" for n in range(100)})
ada = Http(c, "ada", "east-1")
errors = lambda: [
    it["error"] for it in (ada("search", pattern="needle"), ada("log"), ada("conflicts")) if "error" in it
]
until(lambda: not errors(), 10) or unset(errors())
if not CONTROL:
    c.wires.blocked |= {("east-1", "east-6"), ("east-6", "east-1")}
until(lambda: not errors(), 25, 1) or verdict(False, errors())
unread = [n for n in range(30) if "error" in ada("file", path=f"f{n}")]
verdict(not unread, f"these files cannot be read: {unread}")
