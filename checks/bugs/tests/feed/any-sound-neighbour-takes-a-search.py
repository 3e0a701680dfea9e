# Input: six nodes in one region. east-6 loses its links to east-1 to east-4, and keeps that to east-5. An HTTP agent asks east-1 for a search, the log and the conflicts.
# Wrong: they fail for as long as the links are down, while east-5 answers them. Right: east-1 passes them on. CONTROL=1 cuts only two links.
from storelab import *

c = Cluster(each=6, regions=("east",), proxied=True)
create_apart(c.client("ada", "east-2"), {f"f{n}": "needle\n" for n in range(100)})


def errors(node):
    ada = Http(c, "ada", node)
    return [it["error"] for it in (ada("search", pattern="needle"), ada("log"), ada("conflicts")) if "error" in it]


until(lambda: not errors("east-1"), 10) or unset(errors("east-1"))
for node in c.names[: 2 if CONTROL else 4]:
    c.wires.blocked |= {(node, "east-6"), ("east-6", node)}
until(lambda: not errors("east-5"), 20) or unset("east-5 cannot answer either")
verdict(until(lambda: not errors("east-1"), 30, 0.5), errors("east-1"))
