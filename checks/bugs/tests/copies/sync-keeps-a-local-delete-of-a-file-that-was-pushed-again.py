"""Eve deletes a pushed file in her working copy of the branch. Bob pushes one more commit, and she syncs.
Wrong: the file is back, in silence. Right: her delete stays, or the sync says so. CONTROL=1 has the file on main from the
start."""

from pushing import *

ada = start({"README": "A shop\n"} | ({"debug.cfg": numbers(8)} if CONTROL else {}))
bob, here = Clone("bob"), {"cwd": ROOT / "copy"}
bob.commit({"debug.cfg": numbers(8), "fix.py": "A fix\n"}), bob.push("HEAD:fix")
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", "--branch", "fix", who="eve")
(ROOT / "copy/debug.cfg").unlink()
bob.commit({"test.py": "A test\n"}), bob.push("HEAD:fix")
done = execute("sync", **here)
said = done.stdout + done.stderr
verdict(not (ROOT / "copy/debug.cfg").exists() or "debug.cfg" in said, "sync:", said, "status:", execute("status", **here).stdout)
