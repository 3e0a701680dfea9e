# Input: B's edit is held. C drops it, undoes that, and keeps it. In a second file, C keeps it, undoes that, and drops it.
# Wrong: B's `wait` goes by the first decision: "a decision dropped it" of the edit in the tree, and `held: False` of the other.
# Right: False, and then True. CONTROL=1 makes only the last decision.
from story import *

A, B, C = start("ABC")
got = []


def decide(keeps):
    [waiting] = [it for it in only_conflict().contenders if not it.in_tree]
    return C.decide(*(("--keep", waiting.op) if keeps else ("--drop",)))


for file, keeps in zip(files(f="1 2 3", g="1 2 3"), (True, False)):
    A.put(file, "1 a 3")
    b = B.repo.land(file.write(lines("1 b 3")), message="Edit")
    if not CONTROL:
        C.undo(decide(not keeps))
    decide(keeps)
    B.repo.latest()
    got.append(B.repo.wait(b, timeout=20).held)
scene(tree() == {"f": "1 b@B 3", "g": "1 a@A 3"})
verdict(got == [False, True], f"held: {got}")
