"""A writes a line, or moves it to a second file. B moves it on to another file, or removes it. Then A is undone.
Wrong: the tree has the line once too often, and the result does not say so. Right: it quotes that line, and no other.
CONTROL=1: B changes another file too, but leaves A's line."""

from story import *

A, B, C = start("ABC")
# Three files at first, after A and after B.
STORIES = {
    "written": [("1 2 3", "4", "5"), ("1 x 2 3 y", "4", "5"), ("1 2 3 y", "4 x z", "5")],
    "moved-twice": [("1 x 2", "3 4", "5"), ("1 2", "3 x 4", "5"), ("1 2", "3 4", "5 x z")],
    "moved-and-removed": [("1 x 2", "3 4", "5"), ("1 2", "3 x 4", "5"), ("1 2", "3 4", "5 z")],
}
wrong = []
for story, (first, by_a, by_b) in STORIES.items():
    paths = [f"{story}-{at}" for at in range(3)]
    files(**dict(zip(paths, first)))
    ops = [
        who.land(*(read(path).write(lines(words)) for path, words in zip(paths, texts) if words != text(path)))
        for who, texts in [(A, by_a), (B, (*by_a[:2], "5 z") if CONTROL else by_b)]
    ]
    said = C.undo(ops[0])["said"]
    set(said.split('"')[1::2]) == (set() if CONTROL else {"x"}) or wrong.append((story, said))
verdict(not wrong, wrong)
