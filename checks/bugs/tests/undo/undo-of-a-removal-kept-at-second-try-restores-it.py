# Input: B's edit only removes a line, and is held. It is dropped, held again by an undo, and kept. Then it is undone. CONTROL=1: no drop first.
# Wrong: "nothing is left to undo". Right: A's line is back.
from story import *

undo_must_restore_the_rival("1 3")
