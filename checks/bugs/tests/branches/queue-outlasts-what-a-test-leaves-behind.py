"""A branch has a bug by which the test nests directories, 600 deep, and then fails. A good branch is before it in the queue.
The queue is started three times, as a supervisor would do.
Wrong: each time it cannot clear its copy for the second test, and exits. It never blames the one branch, or merges the other.
Right: it does both.
With CONTROL=1 the test nests 20 directories."""

# Known issue: A test that leaves directories nested 600 deep makes the queue exit on every start, blocking good branches too. [crash or hang]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/check.py", "pass\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
nests = f"import os\nfor n in range({20 if CONTROL else 600}): os.mkdir('output'), os.chdir('output')\nexit(1)\n"
for name, edit in ("good", ogv.create("src/good", "good\n")), ("nests", ada.read("src/check.py").write(nests)):
    ada.start_branch(name), ada.on(name).land(edit, message=name)
    cli("approve", name, who="bob")

options = "src", "--as", "unit", "--once", "--key", ROOT / "ci.key", "--", sys.executable, "src/check.py"
ends = [execute("queue", *options) for _ in range(3)]
tests = [test["passed"] for test in cli("branch", "nests")["tests"]]
right = "src/good" in tree(ada) and tests == [False]
verdict(right, "main has", list(tree(ada)), tests, [(it.returncode, it.stderr[:200]) for it in ends])
