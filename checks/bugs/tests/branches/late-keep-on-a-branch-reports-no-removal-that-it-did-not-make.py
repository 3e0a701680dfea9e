"""Harm: wrong answer. Promise: on a branch, as on main, a decision's "result is not `saved` if the contested lines have changed since they
were listed" (branches.md), and `removed` says whose lines it took out of the tree (python.md).
Steps: on a branch, B's edit of two places is held by A's of one. A bot lists the conflict. C deletes the line below B's other place.
The bot keeps B.
Wrong: the keep is saved and held, in a new conflict under the bot's name, and says that it has removed A's two lines, which still stand.
Right: it is not saved, or it lands, or it claims no removal. CONTROL=1: C rewrites that line.
Cause: `Contest::looks_alike_in` (`repo/src/branch/unseen.rs`) compares the lines that stand in the stretches, which a deletion beside
them leaves alike. The result keeps the draft's account although the work is stuck."""

from story import *

A, B, C, D = start("ABCD")
files(f="1 2 3 4 5 6 7 8 9")
admin().start_branch("work")


def on(who):
    time.sleep(0.003)
    who.repo.latest()
    return who.repo.on("work")


def write(who, words, file=None):
    return on(who).land((file or on(who).read("f")).write(lines(words)), message="Edit")


old = on(B).read("f")
write(A, "1 2 3 4 5 6 a1 a2 8 9")
scene(write(B, "1 b1 3 4 5 6 b2 8 9", old).held)
[conflict] = on(D).conflicts()
write(C, f"1 2 {'c' if CONTROL else ''} 4 5 6 a1 a2 8 9")
result = on(D).decide(conflict, keep="B", message="Keep")
now = on(D).read("f").text.split()
told = sum(it.lines for it in result.removed if it.author == "A")
lab.verdict(
    not (told and "a1" in now), "saved", result.saved, "held", result.held, "removed of A", told, "file", now
)
