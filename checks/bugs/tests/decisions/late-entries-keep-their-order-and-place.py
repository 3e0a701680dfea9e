"""B, C and D read a list. A removes or rewrites a stretch of it, and may be undone. Then each adds an entry above `3`, in turn.
Wrong: a later entry stands above an earlier one, or one passes a line that its author saw. Right: none does."""

from story import *

A, *late = start("ABCD")
files(**{".ogvrules": "*.list=all"})
wrong = {}
for edit in ("1 2 4 5", "1 5", "1 4 5", "1 3 4 5", "1 2 c 4 5", "1 b c d 5", "1 2 c d 5"):
    for is_undone in (False, True):
        path = f"{edit} {is_undone}.list"
        [f] = files(**{path: "1 2 3 4 5"})
        op = A.put(f, edit)
        is_undone and A.undo(op)
        for who in late:
            who.put(f, f"1 2 {who.name} 3 4 5")
        if ("1 2 B C D 3 4 5" if is_undone else "B C D") not in text(path):
            wrong[path] = text(path)
lab.verdict(not wrong, wrong)
