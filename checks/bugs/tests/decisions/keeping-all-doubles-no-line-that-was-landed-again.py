"""Lines that a working copy has landed again are not doubled by its withdrawn attempt.

Input: X's land is held. X merges and lands again, which withdraws the first. That comes back, by a decision that was made
before, or by an undo of the withdrawal. Someone keeps all. It is tried with one file and with two.
Right: each of X's lines is there once.
"""

from story import *

A, C, X = start("ACX")
got = {}
for case in ("late", "undo", "late-two", "undo-two"):
    f, _ = files(**{f"{case}/f": "1 2 3", f"{case}/g": "1 2 3"})
    copy = ROOT / case
    lab.cli("clone", os.environ["OGV_URL"], copy, "--only", case, "--key", X.key)
    A.put(f, "1 a 2 3")
    (copy / case / "f").write_text(lines("1 x 2 3"))
    (copy / case / "g").write_text(lines("1 2 y 3" if "two" in case else "1 2 3"))
    lab.cli("land", "-m", "First", cwd=copy)
    late = C.draft_decision(keep="X")
    lab.cli("sync", "--merge", cwd=copy)
    (copy / case / "f").write_text(lines("1 a x 2 3"))
    lab.cli("land", "-m", "Second", cwd=copy)
    scene(not conflicts())
    C.post(late) if "late" in case else C.undo(admin().log(author="X")[0].op)
    C.decide("--all")
    got[case] = f"{text(f'{case}/f')}, {text(f'{case}/g')}"
verdict(all(it == "1 a x 2 3, " + ("1 2 y 3" if "two" in case else "1 2 3") for case, it in got.items()), got)
