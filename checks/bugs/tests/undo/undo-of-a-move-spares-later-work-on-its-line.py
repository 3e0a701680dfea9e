"""A moves a line. In one file B then moves it again, and in another B removes it. Each of A's moves is undone.
Wrong: the first file has the line twice, and the second has it back. Neither result says so.
Right: an undo "never doubles a line", and "spares everyone else's later work". CONTROL=1: B changes another line."""

from story import *

A, B, C = start("ABC")
counts, said, word = [], [], "7" if CONTROL else "moved"
for file, end in zip(files(f="1 2 moved 3 4 5 6 7 8 9", g="1 2 moved 3 4 5 6 7 8 9"), (word, "")):
    move = A.put(file, "1 2 3 4 5 moved 6 7 8 9")
    B.put(file.path, f"{text(file.path).replace(word, '')} {end}")
    said.append(C.undo(move)["said"])
    counts.append(text(file.path).split().count(word))
verdict(counts == [1, 0], said)
