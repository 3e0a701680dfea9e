"""Input: default (global) placement. Ada deletes `f` by mistake. East is cut off, just as Bob posts an edit of `f` there. It is stale,
so east seals it with a Hold, but cannot save that, and tells him to send it again. Ada undoes her delete. Bob sends the same
operation to the west, where it lands. Cy lands a change to two files, on top of Bob's line. The cut heals seconds later.
Without the fix: east's pack is saved now, with its Hold. Bob's edit leaves the tree with no rival, and Cy's change is split for good.
Right: what has landed stays, and Cy's change is whole. CONTROL=1: Bob's first post is left out."""

from clusterlab import *

c = Cluster("--round-trips", "60,60,60")
c.fill({"f": "old\n", "g": "old\n"})
cli("cluster", "upgrade", c.dir)
ada, cy = c.client("ada", "west-1"), c.client("cy", "west-1")
east, west = Http(c, "bob", "east-1"), Http(c, "bob", "west-1")
edit = east.draft({"f": "bob\n"})
delete = ada.land(ada.read("f").delete(), message="mistake")
east("latest")
c.admin("cut", "east")
# Nodes of the other regions are out of its reach, so it can only fail.
if not os.environ.get("CONTROL") and not east("operations", edit).get("error", {}).get("retryable"):
    unset("east did not refuse retryably")
ada.undo(delete.op)
answer = west("operations", edit)
if "error" in answer or tree(cy).get("f") != "bob\n":
    unset(f"Bob's edit did not land: {answer}")
if cy.land(cy.read("f").write("cy\n"), cy.read("g").write("cy\n"), message="cy").held:
    unset("Cy's change was held")
time.sleep(4)  # Well past the two seconds in which edits may race.
c.admin("heal")
until(lambda: east("latest").get("complete") and c.is_ready(), 30)
has_left = until(lambda: tree(cy)["f"] != "cy\n", 4)
verdict(not has_left, f"{tree(cy)}, conflicts {listed(cy)}")
