"""A test is a script in a virtual environment, whose interpreter is a link to an installation that is not on `PATH`.
Another is run by root, and makes a temporary file as a user, as the test of a database does.

Wrong: "Permission denied", and a signed failure for a sound branch. Right: both pass, as in 0.5.
"""

# Needs root: it acts as another user.

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
put("installed/lib/start", "true\n"), put("venv/bin/check", f"#!{ROOT}/venv/bin/sh\n. {ROOT}/installed/lib/start\n")
(ROOT / "installed/bin").mkdir(), (ROOT / "venv/bin/check").chmod(0o755)
(ROOT / "venv/bin/sh").symlink_to(shutil.copy("/bin/sh", ROOT / "installed/bin/sh"))
commands = [ROOT / "venv/bin/check"], ["setpriv", "--reuid=1", "--regid=1", "--clear-groups", "mktemp"]
# The directories above `ROOT` may be closed to that user.
ends = [execute("--key", ci, "test", "b", "--as", "unit", "--", *it, env={"TMPDIR": "/tmp"}) for it in commands]
verdict(not any(it.returncode for it in ends), [it.stderr for it in ends])
