# Input: six nodes in one region. east-6 loses its links to east-1 and east-2, and keeps the other three. An HTTP agent asks east-1 for a search, the log and the conflicts.
# Wrong: they fail for as long as the links are down. Right: east-1 passes them to a node that can answer. CONTROL=1 cuts only east-1's link.
from storelab import *

c = Cluster(each=6, regions=("east",), proxied=True)
create_apart(c.client("ada", "east-2"), {f"f{n}": "needle\n" for n in range(100)})
ada = Http(c, "ada", "east-1")
errors = lambda: [
    it["error"] for it in (ada("search", pattern="needle"), ada("log"), ada("conflicts")) if "error" in it
]
until(lambda: not errors(), 10) or unset(errors())
for node in ("east-1",) if CONTROL else ("east-1", "east-2"):
    c.wires.blocked |= {(node, "east-6"), ("east-6", node)}
verdict(until(lambda: not errors(), 40, 1), errors())
