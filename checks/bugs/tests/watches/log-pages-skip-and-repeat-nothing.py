"""The pages of a file's log, and of a log `since` a cut, skip some operations and repeat others.

Input: 12 edits to one file, each saved in another order than it was signed, as concurrent agents' edits are.
Wrong: GET /v1/log?path=f.txt&limit=3, followed by its cursors at one token, gives other operations than one large page does.
So does ?since=. The MCP tool `log` pages in the same way.
Right: the pages, end to end, are the whole list.
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
ann = cluster.agent("ann")
since = ann.land(ogv.create("f.txt", numbers(60)), message="base").token
file, changes = ann.read("f.txt"), []
for n in range(12):
    changes.append(cluster.agent(f"a{n}").sign(file.replace(f"<{4 * n}>", f"edit {n}"), message=f"edit {n}"))
    time.sleep(0.005)
for n in (1, 0, 5, 3, 2, 4, 11, 6, 8, 7, 10, 9):
    assert not cluster.agent(f"a{n}").send(changes[n]).held
token, wrong = ann.latest(), []
for query in ({"path": "f.txt"}, {"since": since}):
    messages = lambda page: [it["message"] for it in page["items"] if it["files"]]
    whole, paged, cursor = messages(cluster.get("ann", "log", at=token, **query)), [], None
    for _ in range(40):
        page = cluster.get("ann", "log", at=token, limit=3, cursor=cursor, **query)
        paged, cursor = paged + messages(page), page["next"]
        if not cursor:
            break
    if paged != whole:
        repeated = sorted({it for it in paged if paged.count(it) > 1})
        wrong.append(
            f"with {next(iter(query))}: skipped {[it for it in whole if it not in paged]}, repeated {repeated}"
        )
verdict(not wrong, "; ".join(wrong) or "the pages are the whole list")
