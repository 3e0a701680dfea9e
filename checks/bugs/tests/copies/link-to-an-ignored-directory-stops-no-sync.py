"""`.gitignore` has `node_modules/`. To spare an install, an agent links that name to a shared directory. It lands a fix.
Wrong: the link lands with it, as in Git. Each copy that has the real directory then never gets the fix: every sync leaves it, with status 0.
Right: Ada's copy has the fix after a sync, and keeps her packages, or the land is refused and names the link.
`CONTROL=1` gives the agent a real directory."""

from desk import *

ada = up()
create(ada, {".gitignore": "node_modules/\n", "app.js": "broken();\n"})
for copy in ("hers", "agents"):
    cli("clone", os.environ["OGV_URL"], copy)
put("hers/node_modules/pad/index.js", "pad\n"), put("shared/pad/index.js", "pad\n")
(shutil.copytree if CONTROL else os.symlink)(ROOT / "shared", ROOT / "agents/node_modules")
put("agents/app.js", "fixed();\n")
status, answer = run("land", "-m", "Fix", cwd=ROOT / "agents")
status and verdict("node_modules" in json.dumps(answer), answer)
synced = [run("sync", cwd=ROOT / "hers") for _ in range(2)]
has = (ROOT / "hers/app.js").read_text(), (ROOT / "hers/node_modules/pad/index.js").exists()
verdict(has == ("fixed();\n", True), has, synced[-1])
