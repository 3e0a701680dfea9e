"""Version 0.3 holds a new file, since its directory has moved. The cluster is upgraded, and someone keeps the file.
Wrong: it lands in the old directory, and nothing says so. Right: it follows, as it did on 0.3. `CONTROL=1` keeps it before the upgrade."""

# Known issue: UNWRITTEN file-that-0.3-held-for-a-move-follows-when-kept [wrong answer]

from desk import *

old = {"binary": os.environ.get("OGV_OLD") or unset("OGV_OLD must name the binary of 0.3")}
os.environ["OGV_URL"] = cluster_up("c", *ONE, **old)[0]["url"]
put("base/old/a", "a\n"), put("base/old/b", "b\n")
cli("import", "base", **old)
http = Http()
status, late = http("drafts", {"message": "Late", "create": [{"path": "old/late", "text": "late\n"}]})
need(status == 200, late)
cli("clone", os.environ["OGV_URL"], "work", **old)
cli("mv", "old", "new", cwd=ROOT / "work", **old)
cli("land", "-m", "Move", cwd=ROOT / "work", **old)
http("operations", {"operations": http.sign(late), "outcome": True})
need(cli("conflicts", **old)["conflicts"], "the file is not held")
if not CONTROL:
    cli("cluster", "down", "c", **old)
    old = {}
    cluster_up("c")
    cli("cluster", "upgrade", "c")
conflict = cli("conflicts", **old)["conflicts"][0]
cli("decide", conflict["id"], "--keep", conflict["contenders"][0]["op"], **old)
paths = [file["path"] for file in cli("ls", **old)["files"]]
verdict("new/late" in paths, paths)
