# Input: two insertions in NEWS conflict. Later `.ogvrules` gets `NEWS=all`, which leaves that older conflict open. A backup is restored. Nobody writes.
# Without the fix: the restored nodes decide the conflict by themselves. All four digests, and the text of NEWS, differ from the backup's.
# Right: operating.md: a restore keeps the digests. requests.md: restoring changes no digest. conflicts.md: a rule applies to later conflicts.
from clusterlab import *

cluster = Cluster("--nodes", "1")
url = cluster.urls()["east"]
ann, bob = cluster.agent("ann", url), cluster.agent("bob", url)
ann.land(ogv.create("NEWS", "head\n"), message="Start")
bob.latest()
late = bob.sign(bob.read("NEWS").append("bob\n"), message="Bob")
ann.land(ann.read("NEWS").append("ann\n"), message="Ann")
assert bob.send(late).held
time.sleep(6)
ann.land(ogv.create(".ogvrules", "OTHER=all\n" if CONTROL else "NEWS=all\n"), message="Rule")
time.sleep(5)
assert len(ann.at(ann.latest()).conflicts()) == 1
cli("bundle", "export", ROOT / "backup", "--url", url)
atexit.register(run, "cluster", "down", ROOT / "copy")
copy = cli("cluster", "up", ROOT / "copy", "--restore", ROOT / "backup", "--nodes", "1")["nodes"][0]["url"]
time.sleep(3)
wanted, got = cli("replay", ROOT / "backup"), cli("digest", "--url", copy)
differ = [name for name in ("frontier", "tree", "attribution", "conflicts") if wanted[name] != got[name]]
verdict(
    not differ,
    {"differ": differ, "NEWS": [cli("cat", "NEWS", "--url", each)["text"] for each in (url, copy)]},
)
