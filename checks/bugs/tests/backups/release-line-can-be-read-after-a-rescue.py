"""A release line that is still listed after `accept-loss` can be read, or at least its fixes taken out and the line closed.

A pack with one unrelated new file is saved. Later, in sound packs, the admin tags `v1`, and Ada starts the release line `rel`
from it and lands a hotfix there. The first pack is damaged, and the admin runs `cluster accept-loss --yes`.

Wrong: the hotfix is counted as saved again, and `ogv branch` lists `rel` as open. But every command on it fails for good with
`not_found`: `cat`, `diff`, `branch rel`, and even `close`. `pick` cannot take the hotfix to a new line either. So
acknowledged work is in no tree and no conflict, and is not listed as given up. (`bundle import` does the same.)
Right: the hotfix is listed as given up, or can be read on its line, or can be picked to another while this one can be closed.
CONTROL=1 makes the tag and the line before the pack that is damaged.
"""

# Known issue: After `accept-loss` or `bundle import`, a release line can be listed as open yet be impossible to read, pick from or close. [lost work]

from rescue import *


def release():
    cli("tag", "v1")
    ada = who("ada")
    ada.start_branch("rel", from_tag="v1", message="1.0")
    return ada.on("rel").land(ada.on("rel").read("f").replace("<2>", "hotfix"), message="hotfix").op


serve("ada")
who("ada").land(ogv.create("f", numbers(5)), message="start")
fix = CONTROL and release()
log = log_of(land_unrelated)
fix = fix or release()
damage(log)
status, answer = server.admin("accept-loss", "--yes")
status and unset(answer)
if fix in [it["op"] for it in answer["given_up"]]:
    verdict(True, "the hotfix is listed as given up")
status, read = run("cat", "f", "--branch", "rel")
if not status:
    verdict("hotfix" in read["text"], read["text"].split())
listed = [it["name"] for it in cli("branch")["branches"]]
cli("tag", "v1-again"), cli("branch", "rel-again", "--from", "v1-again")
picked, closed = run("pick", fix, "--branch", "rel-again"), run("close", "rel")
is_gone = "rel" not in [it["name"] for it in cli("branch")["branches"]]
verdict(not picked[0] and is_gone, f"open: {listed}\ncat: {read}\npick: {picked}\nclose: {closed}")
