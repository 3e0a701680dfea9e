"""Input: a key that may write only `docs` creates `docs/.git\\xff/x`, whose byte after `.git` is not UTF-8. The tree is exported.
Without the fix: the export succeeds, and `git fsck --strict` fails on it with `hasDotgit`. A host that checks pushes refuses that branch for good.
Right: the path is refused, or the export is, as for a bad `.gitmodules`."""

from guards import *

cluster = Cluster()
cluster.key("agent", "--agent", "--write", "docs").offer(edits(create(b"docs/.git\xff/x", "text\n")))
if (exported := run("git", "export", f"{ROOT}/mirror"))[0]:
    verdict(True, exported[2])
checked = subprocess.run(["git", "-C", f"{ROOT}/mirror", "fsck", "--strict"], capture_output=True, text=True)
verdict(checked.returncode == 0, f"git fsck --strict: {checked.returncode} {checked.stderr}")
