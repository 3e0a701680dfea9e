"""A moves a line to the top, and B moves it to the end. All is kept.
Wrong: it is in the file twice. The result says so, but concepts.md promises that a decision "never doubles a line".
Right: it is there once, or the decision is refused. CONTROL=1: B's side is kept."""

# Known issue: Keeping all sides when two authors moved the same line to different places duplicates the line. [broken promise]

from story import *

A, B, C = start("ABC")
[f] = files(f="a b c moved d e f")
A.put(f, "moved a b c d e f")
b = B.put(f, "a b c d e f moved")
result = C.run("decide", only_conflict().id, *(["--keep", b] if CONTROL else ["--all"]), "--at", admin().latest())
verdict(text("f").split().count("moved") == 1, result.get("left"))
