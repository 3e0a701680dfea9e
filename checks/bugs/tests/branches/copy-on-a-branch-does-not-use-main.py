"""Commands that are only for main are run in a working copy that is on a branch.
Wrong: they read or change main, and do not say so. Right: they are refused, and their hints work."""

from clusterlab import *

c = Cluster(*ONE)
repo, copy = c.fill({"f": "one\n"}), ROOT / "copy"
cli("clone", c.url(), copy), cli("switch", "side", "--new", cwd=copy)
put("more/g", "two\n")
reading = [["digest"], ["watch", "--timeout", "1"], ["resolve", "--once", "*=all"]]
mirror = ROOT / "mirror.git"
others = [["import", ROOT / "more"], ["git", "export", mirror]]


def expect_refusal(*command):
    status, said = run(*command, cwd=copy)
    if not status or "is on the branch side" not in said["error"]["message"]:
        verdict(False, command, said)


for command in reading + others:
    expect_refusal(*command)
expect_refusal("git", "export", mirror, "--follow")
untouched = sorted(tree(repo)) == ["f"] and not mirror.exists()
hinted = [run(*command, "--branch", "main", cwd=copy) for command in reading]
cli("switch", "main", cwd=copy)
hinted += [run(*command, cwd=copy) for command in others]
cli("switch", "side", cwd=copy)
expect_refusal("git", "import", mirror, "--rev", "ogv")
verdict(untouched and not any(status for status, _ in hinted), untouched, hinted)
