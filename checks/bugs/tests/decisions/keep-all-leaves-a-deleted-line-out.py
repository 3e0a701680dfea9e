# Input: Bob's working copy lands three entries, which are held. It lands the deletion of the first, and then a fourth entry. `ogv resolve NEWS=all` runs. One node, no fault.
# Wrong: the deleted entry is in the tree, at a place where it never was. The deletion is settled, and no conflict is open.
# Right: the entry stays out, as it does without the fourth entry (CONTROL=1). No state of Bob's copy had both "wrong" and "bob 4".
from clusterlab import *

cluster = Cluster("--nodes", "1")
url = cluster.urls()["east"]
ann = cluster.agent("ann", url)
ann.land(ogv.create("NEWS", "head\n"), message="Start")
cli("clone", url, ROOT / "copy")
ann.land(ann.read("NEWS").append("ann\n"), message="Ann")
for text in ["wrong\nbob 2\nbob 3\n", "bob 2\nbob 3\n", "bob 2\nbob 3\nbob 4\n"][: 2 if CONTROL else 3]:
    (ROOT / "copy/NEWS").write_text("head\n" + text)
    assert cli("land", "-m", "Bob", cwd=ROOT / "copy")["held"]
cli("resolve", "--once", "NEWS=all", "--url", url)
end = ann.at(ann.latest())
lines = end.read("NEWS").text.splitlines()
verdict("wrong" not in lines or end.conflicts(), lines)
