"""A moves `src` to `lib`, and B adds `lib/new`. D clones. The move is undone, and D lands `lib/late`.
Wrong: both files stay in `lib`, while all else is back in `src`. There is no conflict, and neither result says so.
Right: each is in `src`, in a conflict, or listed as left (conflicts.md: the undo "leaves a note that leads back").
CONTROL=1: B adds nothing, and D's file follows."""

# Known issue: Undoing a directory move silently leaves behind files added since, and late files from unsynced copies then stay there too. [wrong answer]

from story import *

A, B, C, D = start("ABCD")
files(**{"src/a": "1", "src/b": "2"})
move = A.land(ogv.move_directory("src", "lib"))
CONTROL or B.land(ogv.create("lib/new", "new\n"))
copy = ROOT / "copy"
lab.cli("clone", os.environ["OGV_URL"], copy, "--key", D.key)
said = C.undo(move)["said"]
put(copy / "lib/late", "late\n")
said += str(lab.cli("land", "-m", "Add", cwd=copy).get("left") or "")
behind = [path for path in tree() if path.startswith("lib/")]
verdict(not behind or "lib" in said, f"said {said!r}")
