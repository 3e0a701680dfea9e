"""Input: X's block is held. X merges, changes one of its lines and lands again, which withdraws the first. That comes back, by
a decision that was made before, or by an undo of the withdrawal. Someone keeps all.
Right: the lines that both versions have are there once. Another block of X's, which shares only a `}`, stays whole.
"""

from story import *

A, C, X = start("ACX")
got, right = {}, {}
for case in ("late", "undo"):
    for second, both in (("fn new end }", "fn new old end }"), ("other }", "other } fn old end }")):
        name = f"{case}-{second[0]}"
        [f] = files(**{f"{name}/f": "1 2"})
        copy = ROOT / name
        lab.cli("clone", os.environ["OGV_URL"], copy, "--only", name, "--key", X.key)
        A.put(f, "1 a 2")
        (copy / name / "f").write_text(lines("1 fn old end } 2"))
        lab.cli("land", "-m", "First", cwd=copy)
        late = C.draft_decision(keep="X")
        lab.cli("sync", "--merge", cwd=copy)
        (copy / name / "f").write_text(lines(f"1 a {second} 2"))
        lab.cli("land", "-m", "Second", cwd=copy)
        scene(not conflicts())
        withdrawal = next(it for it in admin().log(author="X") if it.message.startswith("Withdraw"))
        C.post(late) if case == "late" else C.undo(withdrawal.op)
        C.decide("--all")
        got[name], right[name] = text(f"{name}/f"), f"1 a {both} 2"
verdict(got == right, got)
