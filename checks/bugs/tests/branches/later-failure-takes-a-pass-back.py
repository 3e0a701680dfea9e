"""A test passes on a branch, and then fails on the same state.
Wrong: the branch is merged. Right: the latest run counts, of those by a key that the rule takes."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
ada, ci = c.client("ada"), c.client("ci")
cli("protect", "src", "--approvals", "0", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/f", "line\n"), message="Add")


def record(by, passed):
    by.latest(), by.record_test(by.branch("fix"), "unit", passed=passed)


record(ci, True), record(ci, False)
needs, (status, said) = [need.kind for need in ci.branch("fix").needs], run("submit", "fix")
if needs != ["failed_test"] or not status:
    verdict(False, needs, said)
record(ci, True), record(ada, False)
said = run("submit", "fix")
verdict(tree(ada) == {"src/f": "line\n"}, said)
