"""Harm: wrong answer. Promise: a decision "changes only what was shown to its author" (conflicts.md, rule 1), and on a branch a keep
follows main's rules (branches.md).
Steps: on a branch, B reads a file. A adds `leak(token)` two lines below B's line. C deletes that with the line above it.
B rewrites its line, and is held. The listing shows B's side as `b 4`, and nowhere has `leak(token)`. B is kept.
Wrong: `leak(token)` is back in the file, and the result does not say so. Right: only lines that the listing had come back, or the
keep is refused. CONTROL=1: the same on main, where the side shows the line.
Cause: the listing compares B's read with the file as it is. The keep is made against the file from just before the rival
(`Contest::around_rival` in `repo/src/branch/decide.rs`, `OnClash::OursAgainst` in `edit/src/branch/sides.rs`), which nobody was shown."""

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


old = on(B).read("f")
write(A, "1 2 3 4 leak(token) 5 6")
write(C, "1 2 3 5 6")
scene(write(B, "1 2 b 4 5 6", old).held)
[conflict] = on(D).conflicts()
shown = [f"{it.base} {it.text} {it.now}".split() for each in conflict.contenders for it in each.sides]
try:
    left = on(D).decide(conflict, keep="B", message="Keep").left
except ogv.Error as refusal:
    scene(refusal.code == "ambiguous")
    left = refusal
now = on(D).read("f").text.split()
lab.verdict(
    "leak(token)" not in now or any("leak(token)" in it for it in shown),
    "shown",
    shown,
    "file",
    now,
    "left",
    left,
)
