"""Input: regional placement, with the east far from the north. North and west are landing edits when the east is cut off. Every node is up.
Ada then creates a file in the east, over HTTP, as she could reach no other region.
Without the fix: east's store has a pack of the west's that rests on one of the north's, which never came. The check before each write waits for the view to apply it.
So every write fails with `behind`, for as long as the cut lasts.
Right: a cut-off region goes on writing. CONTROL=1: the north lands nothing."""

import threading

from clusterlab import *

TRIPS, NODES, CUT = (os.environ.get(*it) for it in (("TRIPS", "20,400,20"), ("NODES", "3"), ("CUT", "east")))
c = Cluster("--nodes", NODES, "--placement", "regional", "--round-trips", TRIPS)
others = [region for region in ("east", "west", "north") if region != CUT][: 1 if CONTROL else 2]
c.fill(dict.fromkeys(["shared", *others], "0\n"))
ada = Http(c, "ada", f"{CUT}-1")


def load(repo, region):
    for n in range(1 << 30):
        time.sleep(0.01)
        try:
            repo.land(repo.read("shared").write(f"{region} {n}\n"), message="load")
        except ogv.Error:
            pass


for region in others:
    threading.Thread(target=load, args=(c.client(region, f"{region}-1"), region), daemon=True).start()
for n in range(30):
    if not until(lambda: ada("latest").get("complete"), 30):
        unset("the cut did not heal")
    draft = ada("drafts", {"message": "ada", "create": [{"path": f"new{n}", "text": "ada\n"}]})
    time.sleep(1)  # Traffic flows as usual again.
    c.admin("cut", CUT)
    time.sleep(1)  # The last word of the others is now too old to check an edit by.
    answers = []
    post = lambda: answers.append(ada("operations", {"operations": ada.signed(draft["operations"])}))
    if not until(lambda: post() or "error" not in answers[-1], 15):
        verdict(False, f"in cut {n}, after {len(answers)} tries: {answers[-1]['error']}")
    c.admin("heal")
verdict(True, "it took a write in every cut")
