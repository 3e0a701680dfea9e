"""Release 0.4.0 has admitted a review of the branch `fix` with the number 2^64 - 1, as in highest-number-stops-no-branch.py.
After the upgrade, A, who is alone on that branch, rewrites one line twelve times, each after reading it.
Wrong: they are refused, as their number would be that too. Right: they land in order. CONTROL=1: A uses another name."""

# Known issue: If a program sent 0.4 a branch operation with the sequence number 2^64 - 1, that branch takes no more work or reviews, and cannot be closed. Use another name. [broken promise]

from story import *

[A] = start("A", stored="branch-with-the-highest-number")
work = A.repo.on(A.repo.start_branch("other").name if CONTROL else "fix")
try:
    held = [n for n in range(1, 13) if work.land(work.read("src/a").write(f"{n}\n"), message="Count").held]
except ogv.Error as error:
    lab.verdict(False, error)
lab.verdict(not held and work.read("src/a").text == "12\n", "held:", held)
