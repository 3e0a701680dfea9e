"""`git multi-pack-index write`, which `git maintenance` schedules, is slow, as in a large repository: `strace` holds it just
before it takes its lock. The mirror makes some rounds meanwhile.

Wrong: the mirror joins packs that Git has listed, so the index names packs that are gone. `git fsck` then fails, also after `git gc`.
Right: `git fsck` passes, and exports go on.
Git lists the packs and sorts all their objects before it takes that lock.
CONTROL=1 lets Git finish before the rounds.
"""

from single import *

shutil.which("strace") or unset("there is no strace")
serve()
fill({"a": "a\n"})
ada, packs = ogv.connect(), ROOT / "m.git/objects/pack"


def rounds(first, count):
    for n in range(first, first + count):
        ada.land(ogv.create(f"f{n}", f"{n}\n"), message="Add")
        cli("git", "export", ROOT / "m.git")


rounds(0, 12)
hold = "strace", "-o", ROOT / "trace", "-e", "trace=openat", "-e", "inject=openat:delay_enter=600s"
slow = start([*hold, "-P", packs / "multi-pack-index.lock", "git", "--git-dir", ROOT / "m.git", "multi-pack-index", "write"])
until(lambda: (ROOT / "trace").exists() and "lock" in (ROOT / "trace").read_text(), 20) or unset("Git was not held")
CONTROL or rounds(12, 4)
slow.kill()
until((packs / "multi-pack-index").exists, 60) or unset("Git wrote no index")
CONTROL and rounds(12, 4)
ada.land(ogv.create("last", "last\n"), message="Add")
exports = [run("git", "export", ROOT / "m.git", timeout=60) for _ in range(2)]
tasks = ["fsck"], ["maintenance", "run", "--task=incremental-repack"], ["fsck"]
gits = [subprocess.run(["git", "-C", ROOT / "m.git", *it], capture_output=True, text=True) for it in tasks]
said = [(it.returncode, it.stderr[:200]) for it in exports + gits]
verdict(not any(status for status, _ in said), said)
