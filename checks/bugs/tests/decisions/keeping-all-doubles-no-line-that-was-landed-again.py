"""Lines that a working copy has landed again are not doubled by its withdrawn attempt.

Input: Y's land is held. Y merges and lands again, which withdraws the first. That comes back, by a decision that was made
before, or by an undo of the withdrawal. Someone keeps all. It is tried with one file and with two.
Nodes withdraw a late decision on two files, so that one leaves a conflict only where version 0.3 has held it.
Right: each of Y's lines is there once.
"""

from story import *

B, D, Y = start("BDY", stored="keeping-all-doubles-no-line-of-a-late-decision")
D.decide("--all")
got = {"late-two": f"{text('late-two/f')}, {text('late-two/g')}"}
for case in ("late", "undo", "late-two-now", "undo-two"):
    f, _ = files(**{f"{case}/f": "1 2 3", f"{case}/g": "1 2 3"})
    copy = ROOT / case
    lab.cli("clone", os.environ["OGV_URL"], copy, "--only", case, "--key", Y.key)
    B.put(f, "1 a 2 3")
    (copy / case / "f").write_text(lines("1 x 2 3"))
    (copy / case / "g").write_text(lines("1 2 y 3" if "two" in case else "1 2 3"))
    lab.cli("land", "-m", "First", cwd=copy)
    late = D.draft_decision(keep="Y")
    lab.cli("sync", "--merge", cwd=copy)
    (copy / case / "f").write_text(lines("1 a x 2 3"))
    lab.cli("land", "-m", "Second", cwd=copy)
    scene(not conflicts())
    withdrawal = next(it for it in admin().log(author="Y") if it.message.startswith("Withdraw"))
    D.post(late) if "late" in case else D.undo(withdrawal.op)
    scene(not conflicts()) if case == "late-two-now" else D.decide("--all")
    got[case] = f"{text(f'{case}/f')}, {text(f'{case}/g')}"
verdict(all(it == "1 a x 2 3, " + ("1 2 y 3" if "two" in case else "1 2 3") for case, it in got.items()), got)
