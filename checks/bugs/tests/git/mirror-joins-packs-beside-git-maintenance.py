"""A mirror's repository gets one run of the task that `git maintenance start` schedules in place of `git gc`. That writes
a multi-pack-index. The mirror then makes 80 rounds.

Wrong: it never joins a pack again, not even those that the index does not name. It adds up to five a second, and the
time of a round grows with the square of their number.
Right: it joins them, as the manual says, so that a few dozen at most are left.
CONTROL=1: `git gc` runs instead.
"""

# Known issue: Once `git maintenance` writes a multi-pack-index, the mirror stops joining packs and gets steadily slower. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
cli("git", "export", ROOT / "m.git")
git("m.git", "maintenance", "run", "--task=" + ("gc" if CONTROL else "incremental-repack"))

mirror = start([OGV, "--json", "git", "export", ROOT / "m.git", "--follow"], stdout=subprocess.PIPE)
mirror.stdout.readline() or unset("the mirror did not start")
ada = ogv.connect(key=key("ada"))
for n in range(80):
    ada.land(ada.read("a").append(f"{n}\n"), message="Add")
    mirror.stdout.readline() or unset("the mirror ended")
packs = len(list((ROOT / "m.git/objects/pack").glob("*.pack")))
verdict(packs < 50, f"{packs} packs after 80 rounds")
