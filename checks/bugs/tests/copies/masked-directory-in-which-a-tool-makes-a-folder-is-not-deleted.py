"""A sandbox hides the tracked directory `data` under a tmpfs. A program runs `mkdir -p data/cache`, which the tree has too.
The agent edits `app.py` and lands. Right: nothing that is hidden is deleted. `CONTROL=1` makes a folder of another name."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
files = {"data/customers.csv": "a\n", "data/cache/.gitkeep": "", "app.py": "serve()\n"}
create(ada, files)
new_key("agent"), cli("clone", os.environ["OGV_URL"], work, who="agent")
subprocess.run(["mount", "-t", "tmpfs", "none", work / "data"], check=True)
try:
    (work / "data" / ("tmp" if CONTROL else "cache")).mkdir()
    put(work / "app.py", "serve(quietly=True)\n")
    said = execute("land", "-m", "Log less", cwd=work)
finally:
    subprocess.run(["umount", work / "data"], check=True)
gone = sorted(files.keys() - tree(ada).keys())
verdict(not gone, "main lacks", gone, "|", said.stdout + said.stderr)
