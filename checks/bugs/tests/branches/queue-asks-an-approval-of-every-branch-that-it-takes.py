"""A queue runs for `src`. Two agents have keys that are only for branches. One changes `deploy/run`, and also edits a file in `src`
and undoes that. The other approves, which counts for nothing, as it may not write main. Nobody else reviews the branch.
Wrong: the queue merges it, so those keys have changed `deploy` on main by themselves. Right: main is unchanged.
With CONTROL=1 the branch has never touched `src`."""

# Known issue: Two branch-only keys can make the queue merge unprotected changes without valid approval, by editing a protected file and undoing that. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, ci = c.client("ada"), c.client("ci")
ada.land(ogv.create("src/app", "app\n"), ogv.create("deploy/run", "run\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
one = ogv.connect(c.url(), key=new_key("one", "--agent", "--branches-only", who="ada"))
new_key("two", "--agent", "--branches-only", who="ada")

one.start_branch("fix")
work = one.on("fix")
CONTROL or work.undo(work.land(work.read("src/app").append("debug\n"), message="Debug").op)
work.land(work.read("deploy/run").append("unreviewed\n"), message="Deploy")
cli("approve", "fix", who="two")
said = cli("queue", "src", "--as", "unit", "--once", "--key", ROOT / "ci.key", "--", "true")
verdict(tree(ada)["deploy/run"] == "run\n", tree(ada), said)
