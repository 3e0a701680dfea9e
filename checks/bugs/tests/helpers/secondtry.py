"""A held edit that is dropped, held again by an undo, kept, and then undone. With CONTROL=1 it is not dropped first."""

from story import *


def undo_must_restore_the_rival(words):
    """B writes these words where A has just put `a`."""
    A, B, C = start("ABC")
    [f] = files(f="1 2 3")
    A.put(f, "1 a 3")
    op = B.put(f, words)
    if not CONTROL:
        C.undo(C.decide("--drop"))
    [side] = [it for it in only_conflict().contenders if not it.in_tree]
    C.decide("--keep", side.op)
    scene(text("f") == words)
    said = C.undo(op)["said"]
    verdict(text("f") == "1 a 3", said)
