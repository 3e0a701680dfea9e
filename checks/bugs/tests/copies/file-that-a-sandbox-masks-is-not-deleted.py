"""An agent's sandbox hides the tracked `.env.example`, by mounting /dev/null over it. The agent edits another file, and lands.
Wrong: the land deletes the hidden file for everyone. `git add -A` and `git commit -a` refuse there.
Right: the file stays in the tree. `CONTROL=1` hides nothing."""

# Needs root: it mounts.
from desk import *

ada = up()
create(ada, {".env.example": "PORT=8080\n", "app.py": "serve()\n"})
cli("clone", os.environ["OGV_URL"], "work")
if not CONTROL:
    subprocess.run(["mount", "--bind", os.devnull, ROOT / "work/.env.example"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", ROOT / "work/.env.example"])
put("work/app.py", "serve(quietly=True)\n")
said = execute("land", "-m", "Log less", cwd=ROOT / "work")
now = tree(ada)
verdict(now.get(".env.example") == "PORT=8080\n", now, said.stdout + said.stderr)
