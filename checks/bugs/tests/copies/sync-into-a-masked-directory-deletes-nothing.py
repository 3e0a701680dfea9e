"""A sandbox hides the tracked directory `deploy` under a tmpfs. Ada adds a file there. The agent syncs, edits `app.py` and lands,
and does both again outside the sandbox. Right: neither land deletes a file. `CONTROL=1` has Ada add her file elsewhere."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
files = {"deploy/hosts": "a\n", "deploy/prod/settings": "b\n", "app.py": "serve()\n"}
create(ada, files)
new_key("agent"), cli("clone", os.environ["OGV_URL"], work, who="agent")
new = {"NOTES" if CONTROL else "deploy/NOTES": "Ada's\n"}
subprocess.run(["mount", "-t", "tmpfs", "none", work / "deploy"], check=True)
try:
    create(ada, new)
    execute("sync", cwd=work)
    put(work / "app.py", "serve(quietly=True)\n")
    said = [execute("land", "-m", "Log less", cwd=work).stderr]
finally:
    subprocess.run(["umount", work / "deploy"], check=True)
gone = [sorted((files | new).keys() - tree(ada).keys())]
execute("sync", cwd=work), said.append(execute("land", "-m", "The rest", cwd=work).stderr)
gone.append(sorted((files | new).keys() - tree(ada).keys()))
verdict(not any(gone), "main lacks", gone[0], "after the land in the sandbox, and", gone[1], "after the next |", *said)
