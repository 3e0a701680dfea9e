"""C merges A's and B's lines by hand, and removes a line beside them, `secret`, which D wrote and neither had touched. B is undone.
D wrote it before their edits, or after.
Wrong: `secret` comes back, and nothing is said. Right: only B's line goes. CONTROL=1: `secret` is as old as the file."""

from story import *

A, C, D = start("ACD")
wrong = []
for case in ("before", "after", "inserted"):
    B = Who(case)
    files(**{case: f"1 old {'secret' if CONTROL else 'public'} 4 5"})
    B.land(read(case).append("early\n"))
    rewrite = lambda: CONTROL or D.land(read(case).replace("public", "secret\npublic" if case == "inserted" else "secret"))
    case == "before" and rewrite()
    f = read(case)
    A.land(f.replace("old", "a")), B.land(f.replace("old", "b"))
    case != "before" and rewrite()
    C.merge(text(case).replace("secret", "b"))
    C.undo("--author", case)
    wrong += [case] * (text(case).replace("public ", "") != "1 a 4 5")
verdict(not wrong, wrong)
