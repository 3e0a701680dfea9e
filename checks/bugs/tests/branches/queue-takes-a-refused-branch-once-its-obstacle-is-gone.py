"""An approved branch changes `src` and `lib`. The rule for `lib` does not name the queue's key as a tester, so the gate refuses
the merge, and the queue says that the branch waits. The admin names that tester, and the branch then lacks nothing.
Wrong: the running queue does not look at the branch again for an hour. Right: it merges it within 45 s.
With CONTROL=1 the rule is mended before the queue starts."""

# Known issue: After a rule that blocked a branch's merge is fixed, a running queue takes up to an hour to retry it. [broken promise]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
cli("protect", "src", "--test", "unit", "--tester", "ci"), cli("protect", "lib", "--test", "unit")
ada.start_branch("wide")
ada.on("wide").land(ogv.create("src/f", "line\n"), ogv.create("lib/f", "line\n"), message="Add")
cli("approve", "wide", who="bob")

mend = lambda: cli("protect", "lib", "--test", "unit", "--tester", "ci")
CONTROL and mend()
options = "src", "--as", "unit", "--key", ROOT / "ci.key", "--", "true"
spawn(OGV, "queue", *options, stdout=open(ROOT / "said", "w"), stderr=subprocess.STDOUT)
until(lambda: "wide" in get(ROOT / "said"), 30) or unset("the queue says nothing of the branch")
CONTROL or mend()
is_merged = until(lambda: cli("branch", "wide")["status"] == "merged", 45, 0.5)
verdict(is_merged, get(ROOT / "said"), "it lacks", [need["kind"] for need in cli("branch", "wide")["needs"]])
