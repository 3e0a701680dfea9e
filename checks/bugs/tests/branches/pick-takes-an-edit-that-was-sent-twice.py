"""`pick` says for good that a landed edit "has changed no file", if that edit was sent to two nodes.
Promise: `pick` lands a change on any branch (branches.md), and a write that is sent again changes nothing (http.md).
Steps: three nodes. Each of 24 edits is posted to one node, and then again to another, as any client does that hears nothing for a while.
Each is picked onto a release line. No fault is needed.
Wrong: some of the picks are refused with that error. Right: the line has all the edits. CONTROL=1: each is posted once."""

import itertools

from clusterlab import *

c = Cluster().as_default()
pairs = list(itertools.permutations(c.nodes, 2)) * 4
ada = c.fill({f"f{n}": "old\n" for n in range(len(pairs))})
cli("tag", "v1"), cli("branch", "line", "--new", "--from", "v1")

refused = []
for n, nodes in enumerate(pairs):
    callers = [c.http("bob", node) for node in nodes[: 1 if CONTROL else 2]]
    post = callers[0].draft({f"f{n}": "new\n"})
    for caller in callers:
        answer = caller("operations", post)
        answer.get("outcome", {}).get("held") is False or unset(answer)
    status, answer = run("pick", post["operations"][-1]["id"], "--branch", "line")
    status and refused.append(answer["error"]["message"])
verdict(set(tree(ada.on("line")).values()) == {"new\n"}, f"{len(refused)} of {len(pairs)} picks are refused:", refused[:1])
