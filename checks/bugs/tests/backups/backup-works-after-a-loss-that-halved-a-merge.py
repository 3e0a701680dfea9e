"""After `accept-loss`, the manual's next step, to take a backup, works.

Ada submits a branch. The pack with the nodes' `Publish` of that merge is damaged, and the merge's own pack is sound.
The admin runs `cluster accept-loss --yes`, which succeeds, restarts the node, and takes a backup.

Wrong: the merge stays pending, and it has a condition, as every merge has. So `bundle export`, `tag`, `verify` and `git export` all
exit with 75 for good, and say that a node has not answered, while `cluster status --check` passes. Nothing names the merge.
A land with `--if-unchanged` does the same.
Right: the backup is written, or else `accept-loss`, the status or the error names what has to be decided.
CONTROL=1 lands the same edits as a plain change.
"""

# Known issue: If `accept-loss` leaves a merge half recorded, `bundle export`, `tag`, `verify` and `git export` fail permanently, wrongly blaming an unanswering node. [crash or hang]

from rescue import *

serve("ada")
who("ada").land(*(ogv.create(path, numbers(5)) for path in "ab"), message="start")
edits = lambda repo: [repo.read(path).replace("<3>", "ada") for path in "ab"]
landed = []


def merge():
    ada = who("ada")
    if CONTROL:
        return landed.append(ada.land(*edits(ada), message="work"))
    ada.start_branch("work", message="work")
    ada.on("work").land(*edits(ada.on("work")), message="work")
    landed.append(ada.submit("work"))


log = log_of(merge)
damage(log, len(Path(log).read_bytes().rstrip(b"\0")) - 20)
status, accepted = server.admin("accept-loss", "--yes")
status and unset(accepted)
server.kill(), server.start()
names = [landed[0].op[:12], *(it.id[:12] for it in who("ada").conflicts())]
tries = []
is_saved = until(lambda: tries.append(run("bundle", "export", "new.bundle", "--timeout", "8")) or not tries[-1][0], 25)
health = server.admin("status", "--check")
said = json.dumps([accepted, tries[-1], server.admin("status")])
verdict(
    is_saved or any(name in said for name in names),
    f"`cluster status --check` exits with {health[0]}, and try {len(tries)} of the export gives {tries[-1]}",
)
