"""Input: B's held change edits a file and adds two, one at a taken path. It is kept or dropped, and that is undone.
B's change may then be undone too. The decision is undone a second time.
Right: that changes nothing. It must not hold a part of the change, which could then be kept alone.
"""

from story import *

A, B, C = start("ABC")
wrong = []
for how in (["--keep", "B"], ["--drop"]):
    for is_withdrawn in (False, True):
        top = f"{how[0][2:]}-{is_withdrawn}"
        [f] = files(**{f"{top}/f": "1 old 2"})
        new = [ogv.create(f"{top}/{name}", f"{name}\n") for name in ("taken", "free")]
        late = B.repo.sign(f.write(lines("1 b 2")), *new, message="Add")
        A.put(f, "1 a 2"), A.land(ogv.create(f"{top}/taken", "a\n"))
        change = B.repo.send(late)
        scene(change.held)
        decision = C.decide(*how, conflict=admin().conflicts(top)[0])
        scene(not C.undo(decision)["said"] and not (is_withdrawn and B.undo(change.op)["said"]))
        before = state()
        C.undo(decision)
        wrong += [top] * (state() != before)
verdict(not wrong, wrong)
