"""A working copy has CHANGELOG.md in an order that only its node of 0.4.0 had, as in copy-gets-the-tree-that-an-upgrade-mended.py.
After the upgrade, and before any sync, it lands another file with `--if-unchanged`.
Wrong: that lands, though the tree is not what was tested. Right: it is refused, and lands after a sync."""

from single import *

unpack("copy-and-mirror-of-a-0.4-replica-that-differed")
serve()
work = ROOT / "work"
put(work / "other", "new\n")
land = lambda: run("land", "-m", "Tested", "--if-unchanged", cwd=work)
first, _, second = land(), cli("sync", cwd=work), land()
verdict(first.returncode != 0 and "CHANGELOG.md" in first.stdout + first.stderr and second.returncode == 0, first, second)
