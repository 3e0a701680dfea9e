"""A queue with no privileges is given its key through a pipe, and its test opens the queue's environment, memory and files.
Wrong: it can. Right: it cannot, and so the test passes and the branch is merged."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
ada, key = c.client("ada"), new_key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("b"), ada.on("b").land(ogv.create("src/a", "a\n"), message="Add"), cli("approve", "b")
test = "grep -qx ogv /proc/$PPID/comm && for it in environ mem fd/0; do ! (: < /proc/$PPID/$it) || exit; done"
plain = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
command = "--key", "/dev/stdin", "queue", "--once", "--as", "unit", "--", "sh", "-c", test
report = cli(*command, prefix=plain, input=key.read_text())
verdict([it["name"] for it in report["merged"]] == ["b"], report)
