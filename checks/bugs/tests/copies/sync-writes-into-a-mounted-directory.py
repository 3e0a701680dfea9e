"""In a container, `src` is a writable mount inside the working copy. Ada changes a file there.
Wrong: no sync ever brings it, because of an "Invalid cross-device link". Git's checkout works there.
Right: the file is up to date. `CONTROL=1` mounts nothing."""

# Needs root: it mounts.
from desk import *

ada = up()
create(ada, {"src/app.py": "old\n", "README": "Read me.\n"})
cli("clone", os.environ["OGV_URL"], "work")
if not CONTROL:
    subprocess.run(["mount", "--bind", ROOT / "work/src", ROOT / "work/src"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", ROOT / "work/src"])
ada.land(ada.read("src/app.py").write("new\n"), message="Edit")
synced = [run("sync", cwd=ROOT / "work") for _ in range(2)]
verdict((ROOT / "work/src/app.py").read_text() == "new\n", synced[-1])
