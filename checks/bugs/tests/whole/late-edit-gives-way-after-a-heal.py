"""Input: default (global) placement. North is cut off, just as a program posts an edit and a new file there. Neither is confirmed.
Ada then lands an edit of the same line in east, and a new file at the same path. Five seconds later the cut heals.
Without the fix: north's pack is saved with no new check, and Ada's work stays out of the tree.
Right: hers is in the tree, and the late work is held."""

from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = Cluster()
c.fill({"f": "old\n"})
ada, bots = c.client("ada"), [Http(c, "bot", "north-1") for _ in range(2)]
drafts = [bots[0].draft({"f": "late\n"})]
made = bots[1]("drafts", {"message": "new", "create": [{"path": "new", "text": "late\n"}]})
drafts.append({"operations": bots[1].signed(made["operations"])})
c.admin("cut", "north")
answers = ThreadPoolExecutor().map(lambda bot, draft: bot("operations", draft, wait=4), bots, drafts)
if not all("error" in answer for answer in answers):
    unset("north took a write")
if any(
    ada.land(edit, message="landed").held
    for edit in (ada.read("f").write("ada\n"), ogv.create("new", "ada\n"))
):
    unset("Ada's work was held")
time.sleep(5)
c.admin("heal")
until(lambda: c.is_ready() and len(listed(ada)) == 2, 15)
# The late work is in the tree until a node has saved its Hold.
verdict(until(lambda: set(tree(ada).values()) == {"ada\n"}, 5), tree(ada), listed(ada))
