"""`src` needs an approval and a test. Bob approves Ada's branch, and the queue starts its test. While that runs, Ada lands
one more line on the branch, and Cat rejects the branch for a file that it has had from the start. Both are acknowledged,
and `ogv branch` says that it is rejected and that Bob's approval has lapsed. Only then does the test end.
Wrong: the queue merges the earlier state, with the file that Cat rejected. Right: main does not get that file.
With CONTROL=1 Ada lands nothing more before Cat rejects."""

# Known issue: If a branch gets another land and is then rejected during its test, the queue still merges its earlier state. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, cat, ci = (c.client(name) for name in ("ada", "bob", "cat", "ci"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("cleanup")
work = ada.on("cleanup")
work.land(ogv.create("src/migrate", "drop table users\n"), message="Clean up")
cli("approve", "cleanup", who="bob")

test = f"touch {ROOT}/began; for n in $(seq 1200); do test -e {ROOT}/go && exit 0; sleep 0.05; done; exit 1"
options = "src", "--as", "unit", "--once", "--key", ROOT / "ci.key", "--", "sh", "-c", test
queue = spawn(OGV, "--json", "queue", *options, stdout=subprocess.PIPE, text=True)
until((ROOT / "began").exists, 60) or unset("the queue ran no test")

if not CONTROL:
    work.land(work.read("src/app").append("# A comment\n"), message="Comment")
cli("reject", "cleanup", "-m", "src/migrate drops the users", who="cat")
needs = [need["kind"] for need in cli("branch", "cleanup")["needs"]]
"rejected" in needs or unset(f"the rejection does not count: {needs}")
put("go", "")
said = queue.communicate(timeout=90)[0]
verdict("src/migrate" not in tree(ada), "it lacked", needs, "and main has", tree(ada), said)
