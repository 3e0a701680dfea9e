# Input: a sync of version 0.1 left a.txt as it was, because of a clash, and its author took the edit back.
# After the upgrade, an edit of b.txt is landed with `--if-unchanged`.
# Without the fix: "Landed", though the copy never had Ada's change to a.txt. Right: it is refused, and lands after a sync.
from single import *

unpack("copy-of-0.1-that-left-a-file")
serve()
put("work/b.txt", "b1\nBOB\nb3\n")
land = lambda: run("land", "-m", "Bob", "--if-unchanged", cwd=ROOT / "work")
refused = land()
cli("sync", cwd=ROOT / "work")
verdict((refused.returncode, land().returncode) == (1, 0), refused)
