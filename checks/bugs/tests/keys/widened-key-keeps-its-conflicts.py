# Input: a key has a held edit. An admin widens the key, which has no expiry.
# The bug was: `status` and `conflicts --mine` list nothing. CONTROL=1 does not widen the key.
# Right: both list the edit.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"docs/a": "old\n"})
key, copy, bob = c.key("ada", "--write", "docs"), c.clone("ada"), c.client("bob")
bob.land(bob.read("docs/a").write("bob\n"), message="bob")
put(f"{copy}/docs/a", "ada\n")
cli("land", "-m", "ada", cwd=copy)["held"] or unset("the edit is not held")
wider = ("--name", "ada", "--write", "docs", "src", "--url", c.url())
CONTROL or cli("key", "grant", json.loads(get(key))["public"], *wider)
status, mine = cli("status", cwd=copy)["conflicts"], cli("conflicts", "--mine", cwd=copy)["conflicts"]
verdict(
    len(status) == len(mine) == 1,
    f"open: {c.conflicts()}; status lists {len(status)}, and --mine {len(mine)}",
)
