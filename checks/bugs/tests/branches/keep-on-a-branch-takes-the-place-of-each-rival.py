# Known issue: If you keep a side on a branch, or all sides after a `regional` partition, the file can have lines that no side showed, or half of each side. Read the file afterwards. [wrong answer]
"""Harm: wrong answer. Promise: `--keep` gives "that contender's lines" and ogv "does not blend" (conflicts.md). On a branch, "a kept side
takes its rival's place, also if the two only touch" (branches.md).
Steps: a branch's one edit changes two places. Two changes land on main: A's rewrites one place, and C's the line next to the other.
The listing names both as contenders, and shows the branch's side there as `lock(b) unlock(a)`. The branch's side is kept.
Wrong: the file has `lock(b) unlock(c)`, half of each side, which no listing showed. The result names nothing under `left`.
Right: the side as it was shown, or a refusal. CONTROL=1: B's edit is held on main, where the keep gives that.
Cause: `Contest::around_rival` (`repo/src/branch/decide.rs`) finds only the first change that met the edit. Against every other, the
edit wins just in the very lines that it changes (`OnClash::OursAgainst` in `edit/src/branch/sides.rs`)."""

from story import *

A, B, C, D = start("ABCD")
files(f="1 lock(a) unlock(a) 4 5 6 old 8 9")
name = "main" if CONTROL else admin().start_branch("work").name


def on(who):
    time.sleep(0.003)
    who.repo.latest()
    return who.repo.on(name)


edit = on(B).read("f").write(lines("1 lock(b) unlock(a) 4 5 6 b 8 9"))
CONTROL or on(B).land(edit, message="Edit")
A.put("f", "1 lock(a) unlock(a) 4 5 6 a 8 9")
C.put("f", "1 lock(a) unlock(c) 4 5 6 a 8 9")
CONTROL and on(B).land(edit, message="Edit")
[conflict] = on(D).conflicts()
[kept] = [it for it in conflict.contenders if not it.in_tree]
shown = [" ".join(it.text.split()) for it in kept.sides]
scene({it.author for it in conflict.contenders} == set("ABC"))
try:
    left = on(D).decide(conflict, keep=kept.edit, message="Keep").left
except ogv.Error as refusal:
    lab.verdict(refusal.code == "ambiguous", refusal)
now = " ".join(on(D).read("f").text.split())
lab.verdict(all(it in now for it in shown), "shown", shown, "file", now, "left", left)
