"""West-1 crashes with a program's edits sealed, of files that it does not all serve. Seconds later Ada lands rivals, and
the other nodes are killed at once. They start again, and west-1 starts about a second after they answer.
Wrong: in the files that west-1 does not serve, the late edits push Ada's out of the tree for good. The others have been
back too long to count as out of touch, and not long enough to have seen her edits stand.
Right: hers are back within moments. CONTROL=1 starts west-1 five seconds later.
"""

from storelab import *

c = Cluster((1, 2, 1))
others = [it for it in c.names if it != "west-1"]
for turn, pause in enumerate((0.5, 0.2, 0.8, 0.35)[: 1 if CONTROL else None]):
    ada, bot = c.client("ada"), Http(c, "bot", "west-1")
    paths = [f"{turn}/{n}" for n in range(16)]
    ada.land(*(ogv.create(it, "old\n") for it in paths), message="start")
    first = {"operations": bot.draft(create=[{"path": f"{turn}/other", "text": "other\n"}])}
    until(lambda: "error" not in bot("operations", first), 30) or unset("west has no log")
    changes = [ada.sign(it.write("ada\n"), message="edit") for it in ada.read_many(paths)]
    time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
    drafts = [bot.draft(change=[{"path": it, "at": ada.latest(), "text": "bot\n"}]) for it in paths]
    stall = c.inject("west-1", "fsync,fdatasync", "delay_enter=100s", *c.logs("west-1"))
    "error" in bot("operations", {"operations": [it for draft in drafts for it in draft]}) or unset("west took a write")
    c.signal(signal.SIGKILL, "west-1"), stall.kill(), c.kill("west-1")
    time.sleep(3)  # Well past the two seconds in which edits may race.
    any(ada.send(it).held for it in changes) and unset("Ada's edit was held")
    c.kill(*others)

    c.start(*others)
    until(lambda: all(c.health(it) in ("ready", "recovering") for it in others), 60, 0.02)
    time.sleep(5 if CONTROL else pause)
    c.start("west-1")
    c.wait_ready() or unset("the cluster did not start")
    until(lambda: ada.latest() and list(ada.conflicts(str(turn))), 30) or unset("nothing was sealed")
    displaced = lambda: [it.path for it in ada.at(ada.latest()).read_many(paths) if it.text != "ada\n"]
    until(lambda: not displaced(), 10) or verdict(False, "displaced:", displaced())
verdict(True)
