"""Input: the north is cut off. Ada's key is renewed in the east, and then its first grant ends. She asks a node in the north.
Without the fix: it says for good that her key has expired. Right: it says that it cannot be sure, so she tries again or elsewhere.
Once the cut has healed, her key works there, and Bob's, which nobody has renewed, is refused for good."""

from clusterlab import *

c = Cluster("--nodes", "3")
keys = {name: c.key(name, "--expires", "15s") for name in ("ada", "bob")}
ends = time.time() + 15.5
ada, bob = (Http(c, name, "north-1") for name in keys)
if not until(lambda: "error" not in ada("latest") and "error" not in bob("latest"), 10):
    unset("the north did not take the keys")
c.admin("cut", "north")
with open(keys["ada"]) as file:
    cli("key", "grant", json.load(file)["public"], "--name", "ada", "--expires", "8h", "--url", c.url())
time.sleep(max(0, ends - time.time()))


def code(caller):
    return caller("latest").get("error", {}).get("code")


in_the_cut = code(ada)
c.admin("heal")
is_settled = until(lambda: (code(ada), code(bob)) == (None, "forbidden"), 30)
verdict(
    in_the_cut == "unavailable" and is_settled, f"in the partition: {in_the_cut}; then {code(ada)}, {code(bob)}"
)
