"""Input: regional placement. West is cut off, and its node pauses for a second just as Ada lands a change to two files through it.
Her client also sends the claim to east, which saves it. West wakes and answers first, so the change lands at home. Wes builds on it. Nobody is a rival. The cut heals.
Without the fix: east has voided its copy of the claim, which takes Ada's change out of the tree, and Wes's with it.
Right: what has landed with no rival stays. CONTROL=1: the node does not pause."""

import threading

from clusterlab import *

c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill(dict.fromkeys("abc", "old\n"))
ada, eve, wes = c.client("ada", "west-1"), c.client("eve"), c.client("wes", "west-1")
wes.latest(), ada.latest(), eve.latest()
edits = [ada.read(path).write("ada\n") for path in "ab"]
c.admin("cut", "west")
if not CONTROL:
    c.signal(signal.SIGSTOP, "west-1")
    threading.Timer(1, c.signal, [signal.SIGCONT, "west-1"]).start()
if ada.land(*edits, message="ada").held is not False:
    verdict(True, "the change was not told that it had landed")
if tree(wes)["a"] != "ada\n":
    wes = eve  # It has landed on the other side.
    wes.latest()
if wes.land(*(wes.read(path).append("wes\n") for path in "bc"), message="wes").held:
    unset("the second change was held")
landed = tree(wes)
until(lambda: ("pending_change", ["ada"]) not in listed(eve), 15)
time.sleep(6)  # Well past any race.
c.admin("heal")
until(lambda: wes.latest() and wes.complete, 30) or unset("the cut did not heal")
has_left = until(lambda: tree(wes) != landed, 6)
until(lambda: len(listed(wes)) == 2, 6 if has_left else 0)
verdict(not has_left, f"it was {landed}, and is {tree(wes)}; conflicts {listed(wes)}")
