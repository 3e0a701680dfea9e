"""Input: regional placement, with the east far from the north. North and west are landing edits when the east is cut off. The east's node is then restarted.
Without the fix: its store has a pack of the west's that rests on one of the north's, which never came. It waits for its view to apply that, and never serves.
Right: it serves again during the partition. CONTROL=1: the north lands nothing."""

import threading

from clusterlab import *

c = Cluster("--nodes", "3", "--placement", "regional", "--round-trips", "20,400,20")
others = ["west"] if CONTROL else ["west", "north"]
c.fill(dict.fromkeys(["shared"], "0\n"))
c.known_key("ada")


def load(repo, region):
    for n in range(1 << 30):
        time.sleep(0.01)
        try:
            repo.land(repo.read("shared").write(f"{region} {n}\n"), message="load")
        except ogv.Error:
            pass


def asks(*request):
    try:
        return Http(c, "ada", "east-1")(*request)
    except OSError as error:
        return {"error": str(error)}


for region in others:
    threading.Thread(target=load, args=(c.client(region, f"{region}-1"), region), daemon=True).start()
for n in range(8):
    if not until(lambda: asks("latest").get("complete"), 30):
        unset("the cut did not heal")
    time.sleep(2)  # Traffic flows as usual again.
    c.admin("cut", "east")
    c.kill("east-1")
    c.start("east-1")
    if not until(lambda: "error" not in asks("latest"), 25):
        verdict(False, f"in cut {n}: {asks('latest')}")
    c.admin("heal")
verdict(True, "it served in every cut")
