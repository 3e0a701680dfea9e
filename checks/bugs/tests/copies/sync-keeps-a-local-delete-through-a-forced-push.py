"""Eve deletes a pushed file in her working copy of the branch. Bob amends, pushes by force, and she syncs.
Wrong: the file is back, in silence. Right: her delete stays, or the sync says so. CONTROL=1 has him push a plain commit."""

# Known issue: A forced push gives its branch's new files other ids, so a sync takes back your delete of one that is not landed yet. Look at `ogv status` after the sync. [broken promise]

from pushing import *

ada = start({"README": "A shop\n"})
bob, here = Clone("bob"), {"cwd": ROOT / "copy"}
bob.commit({"debug.cfg": numbers(8), "fix.py": "A fix\n"}), bob.push("HEAD:fix")
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", "--branch", "fix", who="eve")
(ROOT / "copy/debug.cfg").unlink()
bob.commit({"test.py": "A test\n"}, *["--amend"] * (not CONTROL)), bob.push("--force", "HEAD:fix")
done = execute("sync", **here)
need((ROOT / "copy/test.py").exists(), "the sync has not brought the push")
verdict(not (ROOT / "copy/debug.cfg").exists() or "debug.cfg" in done.stdout + done.stderr, done.stdout, done.stderr)
