"""On a branch, B's edit or removal clashes with main's. C merges the file by hand, and also removes, moves or mends another line. B's work is undone.
Right: the undo is refused and changes nothing, and it works once the decision is undone. With no change of C's own, it works at once."""

from story import *

A, B, C = start("ABC")
cases = {
    "removes": ("1 b 3 4 5 6", "1 a b 4 5 6"),
    "moves": ("1 b 3 4 5 6", "1 a b 3 6 4 5"),
    "mends": ("1 3 4 5 6", "1 a 3 4 mended 6"),
    "plain": ("1 b 3 4 5 6", "1 a b 3 4 5 6"),
}
files(**dict.fromkeys(cases, "1 2 3 4 5 6"))
wrong = []
for name, (held, merged) in cases.items():
    B.repo.latest(), B.repo.start_branch(name)
    bs, cs = B.repo.on(name), C.repo.on(name)
    work = bs.land(bs.read(name).write(lines(held)), message="Edit").op
    A.put(name, "1 a 3 4 5 6"), cs.latest()
    decision = cs.decide(cs.conflicts()[0], content=lines(merged)).op
    now = lambda: cs.latest() and " ".join(cs.read(name).text.split())
    result = B.undo(work, "--branch", name)
    if name != "plain":
        now() == merged and result["said"] or wrong.append((name, now(), result))
        B.undo(decision, "--branch", name), B.undo(work, "--branch", name)
    now() == "1 a 3 4 5 6" and not cs.conflicts() or wrong.append((name, now()))
verdict(not wrong, wrong)
