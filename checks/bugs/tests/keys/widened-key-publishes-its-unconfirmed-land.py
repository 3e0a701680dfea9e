# Input: a land of two files is not confirmed, as the cluster has no majority. It comes back, an admin widens the key, and the user lands again.
# The bug was: the land exits 0, but its change is never published. It ends in a conflict, with no rival. CONTROL=1 does not widen the key.
# Right: the kept land is sent again and applies.
from clusterlab import *

c = Cluster("--nodes", "3", "--regions", "3", "--placement", "global")
c.import_files({"docs/a": "old\n", "docs/b": "old\n"})
key, copy = c.key("ada", "--write", "docs"), c.clone("ada")
put(f"{copy}/docs/a", "ada\n"), put(f"{copy}/docs/b", "ada\n")
c.kill("west-1", "north-1")
run("land", "-m", "two files", "--timeout", "2", cwd=copy)[0] == 75 or unset("the land was confirmed")
c.kill("east-1")
c.up()
wider = ("--name", "ada", "--write", "docs", "src", "--url", c.url())
CONTROL or cli("key", "grant", json.loads(get(key))["public"], *wider)
status, answer = run("land", "-m", "two files", cwd=copy)
has_landed = until(lambda: set(c.tree().values()) == {"ada\n"}, 12, 0.5)
verdict(
    has_landed,
    f"exit {status}, held: {answer.get('held')}; the tree is {c.tree()}, and the conflicts {c.conflicts()}",
)
