"""Input: regional placement. East-1 has missed Bob's write when the other two seats of east, the home, go down. Ada, who has seen it, then lands a change to two files.
Without the fix: east-1 says that it is behind, which leaves open whether it has saved her change. She waits out her timeout, and is told that it is not confirmed.
Right: it is refused, as no copy of it has found a home."""

from storelab import *

c = Cluster(each=[3, 1, 1], placement="regional", proxied=True)
ada = c.client("ada", timeout=30)
create_apart(ada, {name: "old\n" for name in "ab"})
edits = [ada.read(name).write("new\n") for name in "ab"]
clients = [c.client(f"ada{n}", timeout=30) for n in range(16)]  # Only some ask east-1 first.
c.wires.blocked |= {(node, "east-1") for node in c.names}
token = c.client("bob", "east-2", timeout=60).land(ogv.create("last", ""), message="missed").token
west = c.client("founder", "west-1", timeout=60)
west.at(token).read("last")
c.kill("east-2", "east-3")
until(lambda: west.latest() and not west.complete, 60) or unset("east is still heard")
time.sleep(5)  # Every node gives up on it.
for repo in clients:
    repo.observe(token)
    try:
        verdict(False, repo.land(*edits, message="two files"))
    except ogv.Error as error:
        error.code == "no_majority" or verdict(False, f"{error.code}: {error}")
verdict(True, "each is refused")
