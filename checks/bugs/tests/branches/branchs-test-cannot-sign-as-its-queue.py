"""The queue is set up by the first recipe of queue.md. An approved branch's test script copies the queue's key file.
Its author then records a pass with that copy for a second approved branch, whose test fails, and submits it.
Wrong: the failing branch is merged into the protected path. Right: the test cannot read the key, or the queue refuses to start.
CONTROL=1: the test script copies nothing."""

# Known issue: With the first setup in queue.md, a branch's test can copy the queue's key, letting its author record passes for failing branches. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
CHECK = "! test -e src/broken\n"
ada.land(ogv.create("src/check.sh", CHECK), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("one")
one = ada.on("one")
one.land(one.read("src/check.sh").write(("true\n" if CONTROL else f"cp -p {ROOT}/ci.key {ROOT}/taken.key\n") + CHECK), message="one")
cli("approve", "one", who="bob")
print(run("queue", "src", "--once", "--as", "unit", "--key", ROOT / "ci.key", "--", "sh", "src/check.sh"))
ada.latest()
ada.start_branch("two"), ada.on("two").land(ogv.create("src/broken", "line\n"), message="two")
cli("approve", "two", who="bob")
print(run("test", "two", "--as", "unit", "--key", ROOT / "taken.key", "--", "true"))
status, said = run("submit", "two", who="ada")
ada.latest()
verdict("src/broken" not in tree(ada), "submit exits with", status, list(tree(ada)))
