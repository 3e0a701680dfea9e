"""The working copy is on an overlay over a tmpfs, as in many sandboxes. A program maps a tracked file, reads it and changes it.
Wrong: `land` succeeds without that change. Right: it lands."""

# Needs root: it mounts.
import mmap

from desk import *

ada, place, merged = up(), ROOT / "place", ROOT / "merged"
create(ada, {"data": "count 0\n"})
small_file_system(place, "16m")
for directory in (place / "lower", place / "upper", place / "work", merged):
    directory.mkdir()
layers = f"lowerdir={place}/lower,upperdir={place}/upper,workdir={place}/work"
subprocess.run(["mount", "-t", "overlay", "-o", layers, "none", merged], check=True)
atexit.register(subprocess.run, ["umount", "-l", merged])
copy = merged / "copy"
cli("clone", os.environ["OGV_URL"], copy)
time.sleep(0.1)
cli("status", cwd=copy)
with open(copy / "data", "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
    data[6] += 1
    data.flush()
said = run("land", "-m", "Count", cwd=copy)
verdict(tree(ada)["data"] == "count 1\n", tree(ada), said)
