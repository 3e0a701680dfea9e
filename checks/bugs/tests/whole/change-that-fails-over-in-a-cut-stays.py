"""Input: regional placement, and a cut. Ada lands a change to two files through west. Once its claim is saved she loses that node too, and her client goes to east by itself.
It lands there. Cy lands a change on top of it. Nobody is a rival. West voids its copy of the claim, which is idle there. The cut heals.
Without the fix: west's Void takes Ada's change out of the tree, and Cy's goes with it.
Right: what has landed with no rival stays. CONTROL=1: Ada does not lose west's node."""

from failover import *

c.admin("cut", "west")
time.sleep(5.5)  # Each side gives up on the other.
before, lost = wes.latest(), []


def lose_west_once_saved(_):
    if not CONTROL and not lost and wes.latest() != before:
        lost.append(True)
        relay.answers.clear()
        relay.requests.clear()


relay.before_answer = lose_west_once_saved
land_the_change()
judge_after_the_heal()
