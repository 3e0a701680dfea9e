"""Main fails its test, for a file in `lib`. An approved branch adds an unrelated file to `src`, and the queue runs.
Main is then mended, and the queue runs again.
Wrong: the innocent branch got a signed failure, and is still not merged. Right: it is merged once main passes.
CONTROL=1: main never fails."""

# Known issue: When main itself fails its test, the queue blames an unrelated branch and does not merge it even after main is fixed. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/app", "app\n"), ogv.create("lib/state", "good\n" if CONTROL else "bad\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/new", "line\n"), message="fix")
cli("approve", "fix", who="bob")
queue = "queue", "--once", "--as", "unit", "--key", ROOT / "ci.key", "--", "grep", "-q", "good", "lib/state"
first = run(*queue)
ada.latest()
ada.land(ada.read("lib/state").write("good again\n"), message="Mend")
second = run(*queue)
ada.latest()
verdict(ada.branch("fix").status == "merged", first, second, ada.branch("fix").status)
