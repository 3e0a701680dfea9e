"""Input: one node, and no fault. An agent renames a function in 70 files, with `remake`. Ada has changed one of them, so the agent's
function is called for that one. It takes a moment, as a generator does, and after a second the change is listed as held. Ada drops
it. The function returns. Then every conflict that is open is decided with "all".
Right: a change is in the tree whole or not at all (concepts), and with `remake` it lands whole or is held whole (python). So the
files all have the new name, or none has.
Wrong: after the drop a conflict opens again with only the remade file, as a plain `content` conflict that tells of no other files.
Keeping it renames the function in 1 file of 70. A change to two files gets there after four stale tries, and so it did under load
with a fast function, in a fault.
Cause: `Attempts::next` looks for a decision before it calls the function, and not after. The node saves and voids the later form,
whose new edits are open while the rest that it lists is settled. `decide_change` takes whatever is open.
CONTROL=1: Ada decides the same conflict with "all", and drops nothing.
"""

from lab import *

PATHS = [f"src/{n:02}.py" for n in range(70)]
[node] = cluster_up("cluster", *ONE)
ada = ogv.connect(node["url"])
ada.land(*(ogv.create(path, "old_name(1)\n") for path in PATHS), message="Start")
agent = ada.with_key(new_key("agent", "--agent", "--url", node["url"]))
files = agent.read_many(PATHS)
ada.land(ada.read(PATHS[0]).replace("1", "2"), message="Count on")
decided = []


def rename(file):
    return file.replace("old_name", "new_name")


def held():
    return [it for it in ada.at(ada.latest()).conflicts() if it.kind == "held_change"]


def slowly(file):
    if not decided:
        [conflict] = until(held, 30) or unset("the change was not listed as held")
        decided.append(ada.decide(conflict, keep_all=CONTROL, drop=not CONTROL))
    return rename(file)


agent.land(*map(rename, files), message="Rename", remake=slowly)
decided and decided[0].saved or unset("the decision was not saved")
ada.latest()
left = ada.conflicts()
for conflict in left:
    with contextlib.suppress(ogv.Error):
        ada.decide(conflict, keep_all=True)
renamed = sum("new_name" in file.text for file in ada.checkout("src"))
verdict(
    renamed in (0, len(PATHS)),
    f"{renamed} of {len(PATHS)} files have the new name. Open after the first decision:",
    [(it.kind, it.paths) for it in left],
)
