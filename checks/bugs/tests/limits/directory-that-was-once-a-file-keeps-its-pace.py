"""A change in a large directory costs no more if a file once had the directory's path.
Promise: architecture.md, "Applying and reading", and performance.md, "Sizing": what a change costs follows the files that it changes.

Steps: `vendor` is a symbolic link, which is deleted. Then `vendor` and `other` each get 30,000 files. (In a Git history, that is a link
or a submodule which became a directory.) An agent changes two files of one directory and adds a third, 40 times in each.
Right: in `vendor` the node reduces at most ten times as many patches for that as in `other`.
Wrong: it goes through the name of every file in `vendor`, for each change.
CONTROL=1 leaves the link out."""

from stress import *

(node,) = up()
repo = ogv.connect(timeout=120)
if not CONTROL:
    repo.land(ogv.create("vendor", "../vendor", mode="symlink"), message="Link")
    repo.land(repo.read("vendor").delete(), message="Unlink")
for top in ("vendor", "other"):
    repo.land(*(ogv.create(f"{top}/p{n // 100}/f{n}", "x\n") for n in range(30_000)), message="Add")


def reduced():
    until(lambda: node.metrics()["view_unsettled_files"] == 0, 120) or unset("the node did not settle")
    return node.metrics()["view_reduced_patches_total"]


def cost(top):
    before = reduced()
    for turn in range(40):
        edits = [repo.read(f"{top}/p0/f{n}").append(f"{turn}\n") for n in (1, 2)]
        landed = repo.land(*edits, ogv.create(f"{top}/new{turn}", "x\n"), message="Edit")
        landed.held and unset("a change was held")
    return reduced() - before


costs = {top: cost(top) for top in ("other", "vendor")}
verdict(costs["vendor"] <= 10 * costs["other"], "patches reduced for 40 changes:", costs)
