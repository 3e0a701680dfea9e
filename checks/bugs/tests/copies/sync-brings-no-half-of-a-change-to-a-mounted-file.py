"""A sandbox guards the tracked `tools.json`, by mounting it read-only on itself. Ada changes it and `run.py` together. The agent syncs.
Wrong: it gets only `run.py`. The sync exits with 75 and blames a concurrent edit, and its repeat exits with 0 on the same half.
Right: it has both or neither. `CONTROL=1` guards nothing."""

# Needs root: it mounts.
from desk import *

ada, paths = up(), ("run.py", "tools.json")
create(ada, dict.fromkeys(paths, "old\n"))
cli("clone", os.environ["OGV_URL"], "work")
if not CONTROL:
    guarded = ROOT / "work/tools.json"
    subprocess.run(["mount", "--bind", "-o", "ro", guarded, guarded], check=True)
    atexit.register(subprocess.run, ["umount", "-l", guarded])
ada.land(*(ada.read(path).write("new\n") for path in paths), message="Rename a tool")
said = [execute("sync", cwd=ROOT / "work") for _ in range(2)]
has = [(ROOT / "work" / path).read_text() for path in paths]
verdict(has[0] == has[1], has, [(it.returncode, it.stdout + it.stderr) for it in said])
