"""A node has a limit of 1 GiB on its data. A branch only moves a directory of 1,400 files of 95 KB.
Wrong: the submit is refused as over 80 MiB, and one move of a directory has no parts to land on new branches. 0.4.0 merged it.
Right: it is merged, as its files take less than "about 15%" of the memory (branches.md). `CONTROL=1` has half as many files."""

import lab
from stress import *

up(memory=1 << 30)
repo = ogv.connect(timeout=60)
body = "".join(f"{n:94}\n" for n in range(1000))
for start in range(0, 680 if CONTROL else 1400, 40):
    repo.land(*(ogv.create(f"old/{n}", f"{n}\n{body}") for n in range(start, start + 40)), message="Add", each_file=True)
repo.start_branch("move")
repo.on("move").land(ogv.move_directory("old", "new"), message="Move")
status, said = lab.run("submit", "move", "--timeout", "120")
verdict(status == 0, said)
