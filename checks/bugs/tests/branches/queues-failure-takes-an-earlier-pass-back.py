"""`src` needs a test. The branch `caller` changes `src`, and passes `ogv test`. The older branch `callee` changes `lib`, and
the two fail together. The queue merges `callee`, and records a failure of `caller`, by the same tester and on the same state.
Wrong: `ogv branch caller` shows that failure and says that it is ready, and `ogv submit` merges it. Right: the failure has taken the pass back.
With CONTROL=1 the queue has one job and not two, so that it finds the failure in a round of its own."""

# Known issue: A failure recorded by a queue with two jobs may not cancel the branch's earlier pass, so `ogv submit` still merges it. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
for name, top in ("callee", "lib"), ("caller", "src"):
    ada.start_branch(name), ada.on(name).land(ogv.create(f"{top}/{name}", "line\n"), message=name)
    cli("approve", name, who="bob")

test = "--as", "unit", "--key", ROOT / "ci.key", "--", "sh", "-c", "! test -e lib/callee -a -e src/caller"
cli("test", "caller", *test)
done = cli("queue", "--once", "--jobs", 1 if CONTROL else 2, *test)
[it["name"] for it in done["failed"]] == ["caller"] or unset(done)
shown = execute("branch", "caller").stdout
status, said = run("submit", "caller", who="ada")
verdict("src/caller" not in tree(ada), shown, "submit exits with", status, list(tree(ada)))
