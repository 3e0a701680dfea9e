"""A container mounts a volume with a copy of `src`. Bob edits a file there, adds one, syncs a change of another, and lands.
Right: both land. `CONTROL=1` runs `ogv status` before he edits."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
create(ada, {path: f"{path}\n" for path in ("README", "src/a", "src/b", "src/c")})
cli("clone", os.environ["OGV_URL"], work)
shutil.copytree(work / "src", ROOT / "volume")
subprocess.run(["mount", "--bind", ROOT / "volume", work / "src"], check=True)
CONTROL and cli("status", cwd=work)
put(work / "src/a", "Bob's\n"), put(work / "src/new", "Bob's\n")
time.sleep(0.05)  # The sync is later than the edits.
ada.land(ada.read("README").append("more\n"), message="Edit"), cli("sync", cwd=work)
said = cli("land", "-m", "Work", cwd=work)
subprocess.run(["umount", work / "src"], check=True)
his = sorted(path for path, text in tree(ada).items() if text == "Bob's\n")
verdict(his == ["src/a", "src/new"], "landed:", his, said)
