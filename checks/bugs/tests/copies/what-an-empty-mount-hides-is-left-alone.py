"""A sandbox hides a tracked directory under a tmpfs, one file under an empty one, and another under /dev/null. Ada deletes
that. The agent syncs, edits another file and lands, and does both again outside the sandbox.
Wrong: a land deletes or empties what is hidden, or brings back what Ada has deleted. Right: only the edit lands."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
files = {
    "deploy/hosts": "a\n",
    "deploy/more/b": "b\n",
    "settings": "c\n",
    "old": "d\n",
    "app.py": "serve()\n",
}
create(ada, files)
cli("clone", os.environ["OGV_URL"], work)
put("empty", "")
masks = {
    "deploy": ("-t", "tmpfs", "none"),
    "settings": ("--bind", ROOT / "empty"),
    "old": ("--bind", os.devnull),
}
for path, mask in masks.items():
    subprocess.run(["mount", *mask, work / path], check=True)
try:
    ada.land(ada.read("old").delete(), message="Remove")
    put(work / "app.py", "serve(quietly=True)\n")
    said = [run("sync", cwd=work), run("land", "-m", "Log less", cwd=work)]
finally:
    subprocess.run(["umount", *(work / path for path in masks)], check=True)
said += [run("sync", cwd=work), run("land", "-m", "Rest", cwd=work)]
del files["old"]
verdict(tree(ada) == files | {"app.py": "serve(quietly=True)\n"}, tree(ada), said)
