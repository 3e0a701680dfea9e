# Known issue: If you decide or undo on a branch, `removed` can leave out an author, or name lines that stayed. Go by `ogv diff`. [wrong answer]
"""Harm: wrong answer. Promise: for every decision and undo, "the result tells whose lines it removed or dropped" (conflicts.md, rule 5;
`removed` in python.md and commands.md). branches.md names no difference.
Steps: on a branch, A adds two lines. B, who has read them, deletes them and rewrites another line, which C has changed meanwhile.
B is held, and is kept. Then A adds two more lines, and that is undone.
Wrong: both results leave A out of `removed`, although each took two of A's lines out of the tree. The undo's is empty.
Right: each counts two lines of A's. CONTROL=1: the same on main.
Cause: `Draft::account_for` (`edit/src/branch/sides.rs`) counts only lines that the change "did not know of"."""

from story import *

A, B, C, D = start("ABCD")
files(f="1 2 3 4 5 6")
name = "main" if CONTROL else admin().start_branch("work").name


def on(who):
    time.sleep(0.003)
    who.repo.latest()
    return who.repo.on(name)


def write(who, words, file=None):
    return on(who).land((file or on(who).read("f")).write(lines(words)), message="Edit")


write(A, "1 a1 a2 2 3 4 5 6")
old = on(B).read("f")
write(C, "1 a1 a2 2 3 4 c 6")
scene(write(B, "1 2 3 4 b 6", old).held)
[conflict] = on(D).conflicts()
keep = on(D).decide(conflict, keep="B", message="Keep")
undo = on(D).undo(write(A, "1 2 a3 a4 3 4 b 6").op, message="Undo")
scene(on(D).read("f").text == lines("1 2 3 4 b 6"))
told = [sum(it.lines for it in result.removed if it.author == "A") for result in (keep, undo)]
lab.verdict(told == [2, 2], "lines of A that the keep and the undo say they removed:", told)
