"""Bob lands an edit. Then a volume is filled by `cp -r` from an older copy of that directory, and mounted over it.
Right: his next land leaves the edit in the tree. `CONTROL=1` mounts nothing."""

# Known issue: If you mount a volume with an older copy of a directory, a land takes its files for your edits, and so takes back your own earlier lands. Read `ogv diff` after mounting one. [lost work]

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
create(ada, {f"src/{name}": f"{name}\n" for name in "abc"})
cli("clone", os.environ["OGV_URL"], work)
shutil.copytree(work / "src", ROOT / "older")
put(work / "src/a", "a\nBob's\n"), cli("land", "-m", "Edit", cwd=work)
subprocess.run(["cp", "-r", ROOT / "older", ROOT / "volume"], check=True)
if not CONTROL:
    subprocess.run(["mount", "--bind", ROOT / "volume", work / "src"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", work / "src"])
put(work / "new", "new\n"), run("land", "-m", "More", cwd=work)
verdict("Bob's" in tree(ada)["src/a"], tree(ada))
