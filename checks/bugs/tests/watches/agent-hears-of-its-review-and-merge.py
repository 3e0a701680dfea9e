"""An agent works on a branch through MCP, and a program watches that branch. It is rejected, gets stuck, is mended, approved and merged.
Right: `wait` tells of each once, also of a review from before its first call, and Python's `watch` gives the same."""

from desk import *

ada = up()
create(ada, {"f": "1\n"})
watch, mcp = ada.watch(branch="fix", timeout=100), Mcp()
mcp("switch", name="fix", create=True, message="Fix")
mcp("read", path="f")
mcp("write", path="f", content="2\n", message="Two")
wrong = []


def expect(*events):
    said, heard = mcp("wait", seconds=30), [it.event for it in next(watch).branches]
    told = [line.split()[2].rstrip(",") for line in said.splitlines() if line.startswith("branch fix: ")]
    wrong.extend([] if told == heard == list(events) else [(events, said, heard)])


def branch():
    return ada.latest() and ada.branch("fix")


ada.reject(branch(), message="No"), expect("opened", "rejected")
rival = ada.land(ada.read("f").write("3\n"), message="Three")
expect("stuck")
ada.undo(rival.op), expect("unstuck")
ada.approve(branch()), ada.record_test(branch(), "unit", passed=True), expect("approved", "passed")
ada.submit("fix"), expect("merged")
quiet = mcp("wait")
refusals = [run("watch", *it)[1] for it in (["--prefix", "a"], ["f", "--branches"], ["--branch", "a", "--mine"])]
verdict(not wrong and "Nothing new" in quiet and all('"invalid"' in json.dumps(it) for it in refusals), wrong, quiet, refusals)
