# Input: a Python client signs each change and then sends it, as the manual advises for being sure. Its key is renewed, and the old grant ends. It makes three new changes.
# Without the fix: each is refused as expired. Right: it goes on under the new grant once a write is refused under the old. CONTROL=1 uses `land`.
from clusterlab import *

c = Cluster(*ONE)
key, ends = c.key("ada", "--expires", "15s"), time.time() + 15.2
ada = c.client("ada")
cli("key", "grant", json.loads(get(key))["public"], "--name", "ada", "--expires", "8h", "--url", c.url())
time.sleep(max(0, ends - time.time()))
refusals = []
for n in range(3):
    edit = ogv.create(f"new{n}", "x\n")
    try:
        ada.land(edit, message="new") if CONTROL else ada.send(ada.sign(edit, message="new"))
    except ogv.Error as error:
        refusals.append(str(error))
verdict(len(refusals) <= 1, refusals)
