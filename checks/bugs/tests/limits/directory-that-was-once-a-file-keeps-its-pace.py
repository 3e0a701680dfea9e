# Known issue: If a large directory has the path of a deleted file, each change in it is up to a hundred times as dear. Give the directory another name. [broken promise]
"""Harm: broken promise. Work in a large directory is about a hundred times as dear for good, if a file once had its path.
Promise: architecture.md, "Applying and reading", and performance.md, "Sizing": what a change costs follows the files that it changes.
The brief asks for 1.5 million files, so a tree ten times as large must not make a small change ten times as dear.

Steps: `vendor` is a symbolic link, which is deleted. Then `vendor` and `other` each get 30,000 files. (In a Git history, that is a link
or a submodule which became a directory.) An agent makes changes to two files of one directory, 40 times in each.
Wrong: in `vendor` each change costs the node about 200 ms, against 2.5 in `other`. That grows with the directory, and every node
pays for each new name there.
Right: it costs at most ten times as much.

Cause: crates/view/src/namespace/paths.rs. `Paths::contest` puts every file beneath a path that was ever both a file and a directory
into one `Clash`, and nothing takes them out. `clashing_with`, for each trial of a change, and `stir`, for each new name, then go
through all of them, although two files beneath that path can never be each other's rivals through it.
CONTROL=1 leaves the link out."""

from stress import *

(node,) = up()
repo = ogv.connect(timeout=120)
if not CONTROL:
    repo.land(ogv.create("vendor", "../vendor", mode="symlink"), message="Link")
    repo.land(repo.read("vendor").delete(), message="Unlink")
for top in ("vendor", "other"):
    repo.land(*(ogv.create(f"{top}/p{n // 100}/f{n}", "x\n") for n in range(30_000)), message="Add")
until(lambda: node.metrics()["view_unsettled_files"] == 0, 60) or unset("the node did not settle")


def milliseconds(work):
    spent = lambda: sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]))
    before = spent()
    for turn in range(40):
        repo.land(*work(turn), message="Edit").held and unset("a change was held")
    return max(4, spent() - before) * 1000 / os.sysconf("SC_CLK_TCK") / 40


costs = {}
for top in ("other", "vendor", "other"):
    edit = lambda turn: [repo.read(f"{top}/p0/f{n}").append(f"{turn}\n") for n in (1, 2)]
    costs[top] = min(costs.get(top, 1e9), milliseconds(edit))
verdict(costs["vendor"] <= 10 * costs["other"], "ms of the node's time for a change to two files:", costs)
