"""Input: regional placement. Ada lands a change to two files through west. Just as her claim is answered, west loses its network: it reaches neither east nor Ada.
Her client sends the Publish to east by itself, and is told that it has landed. Cy lands a change on top of it. Nobody is a rival. West comes back.
Without the fix: west has voided the claim, which takes Ada's change out of the tree, and Cy's with it.
Right: what has landed with no rival stays. CONTROL=1: west is cut off from east only."""

from failover import *

before, lost = cy.latest(), []


def lose_west_once_saved(_):
    if not lost and cy.latest() != before:
        lost.append(True)
        CONTROL or relay.requests.clear()
        c.admin("cut", "west")


relay.before_answer = lose_west_once_saved
land_the_change()
lost or unset("west was not cut off")
judge_after_the_heal()
