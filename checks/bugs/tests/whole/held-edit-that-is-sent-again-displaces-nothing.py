"""A region shows a held, stale edit in the tree, and the landed work that it met in a conflict. That lasts until the
region has caught up, and for good at the tokens that it gave meanwhile.
Promise: a stale edit "waits in a conflict, and pushes nothing" out, however long ago it was signed (concepts.md). This one has not stalled: it was
checked and held. Its repeat "changes nothing" (http.md).
Steps: two replica groups. Ada's edit has stood for 3 s. North's seat of group 0 freezes for a moment. Bob's stale edit is posted to a seat
of group 0, and again to one of group 1, as a client does that hears nothing for a while. Cy reads the file in north.
Wrong: Cy gets Bob's text, and at that token Ada's edit is held. Right: every read has Ada's. CONTROL=1: Bob posts it once."""

from clusterlab import *

c, tries = Cluster("--nodes", "6").as_default(), range(16)
ada = c.client("ada")
ada.observe(c.fill({f"{name}{n}": "old\n" for n in tries for name in "fg"}).token)
old = ada.latest()
for n in tries:
    ada.land(ada.read(f"f{n}").write("ada\n"), message="Edit")
time.sleep(3)
east, west, north = c.http("bob", "east-1"), c.http("bob", "west-2"), c.http("cy", "north-2")

for n in tries:  # Only half of the files are on north's other node.
    draft = east("drafts", {"message": "Stale", "change": [{"path": f"f{n}", "at": old, "text": "bob\n"}]})
    post, other = {"operations": east.signed(draft["operations"])}, west.draft({f"g{n}": "new\n"})
    time.sleep(1.1), west("operations", other)  # Group 1 has other work.
    c.signal(signal.SIGSTOP, "north-1")
    for caller in (east,) if CONTROL else (east, west):
        "error" in caller("operations", post) and unset("a post failed")
    shown = until(lambda: (read := north("file", path=f"f{n}", wait=2)).get("text") == "bob\n" and read, 0.7, 0.01)
    c.signal(signal.SIGCONT, "north-1")
    if shown:
        then = ada.at(shown["token"])
        waiting = [it.author for conflict in then.conflicts(f"f{n}") for it in conflict.contenders if not it.in_tree]
        verdict(False, f"in try {n}, north's token has {then.read(f'f{n}').text!r}, and holds the edit of {waiting}")
verdict(True)
