"""A sandbox mounts `.ogv` read-only, so that an agent can edit files and a person lands them. The agent asks what it has changed.
Wrong: `status` and `diff` fail, as they cannot open the lock. Git's work there.
Right: both show the edit. `CONTROL=1` leaves `.ogv` writable."""

# Needs root: it mounts.
from desk import *

create(up(), {"app.py": "old\n"})
cli("clone", os.environ["OGV_URL"], "work")
if not CONTROL:
    subprocess.run(["mount", "--bind", "-o", "ro", ROOT / "work/.ogv", ROOT / "work/.ogv"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", ROOT / "work/.ogv"])
put("work/app.py", "new text\n")
said = [execute(command, cwd=ROOT / "work") for command in ("status", "diff")]
verdict(
    all(it.returncode == 0 and "app.py" in it.stdout for it in said), [it.stdout + it.stderr for it in said]
)
