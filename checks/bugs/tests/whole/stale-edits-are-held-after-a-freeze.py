"""Input: the default cluster of three nodes. North's node is frozen, or with the argument `cut`, cut off. Ada lands edits of 100
files in east. Five seconds later a program starts to post stale edits of the same lines to north, which then wakes or is healed.
Without the fix: the stale check leaves out a group that it has not heard from lately, so for a moment it compares with north's old view.
Those edits are saved with no Hold, are reported as landed, and push Ada's edits out of the tree.
Right: Lasting. Every stale edit is held or refused: "It does not matter how long ago the edit was signed"."""

import threading

from clusterlab import *

is_cut, paths = sys.argv[1:] == ["cut"], [f"r{round}/f{n}" for round in range(4) for n in range(100)]
c = Cluster()
c.fill({path: "old\n" for path in paths})
cli("cluster", "upgrade", c.dir)
ada, bot = c.client("ada"), Http(c, "bot", "north-1")
posts = {path: bot.draft({path: "stale\n"}) for path in paths}
c.up("--round-trips", "60")
for round in range(4):
    some = paths[100 * round :][:100]
    c.admin("cut", "north") if is_cut else c.signal(signal.SIGSTOP, "north-1")
    time.sleep(2)
    if ada.land(*(file.write("ada\n") for file in ada.read_many(some)), message="ada", each_file=True).held:
        unset("Ada's edits were held")
    time.sleep(5)
    threads = [threading.Thread(target=bot, args=("operations", posts[path])) for path in some]
    threading.Timer(0.3, lambda: c.admin("heal") if is_cut else c.signal(signal.SIGCONT, "north-1")).start()
    for thread in threads:
        thread.start()
        time.sleep(0.01)
    [thread.join() for thread in threads]
    time.sleep(2)
    now = tree(ada)
    if lost := [path for path in some if now[path] != "ada\n"]:
        verdict(
            False,
            f"{len(lost)} of Ada's 100 edits were pushed out by edits first sent 5 s after hers had landed",
        )
verdict(True, "all of Ada's edits stayed")
