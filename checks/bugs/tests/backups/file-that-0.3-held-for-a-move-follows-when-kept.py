"""Version 0.3 has held the new file `old/late`, since `old` had moved to `new`. The cluster is upgraded, and someone keeps the file.
Wrong: it lands in the old directory, and nothing says so. Right: it follows, as it did on 0.3, and also a later move of `new`."""

from desk import *

for end in ("new", "newer"):
    stored = restoring("file-that-0.3-held-for-a-move-follows-when-kept")
    os.environ["OGV_URL"] = cluster_up(f"to-{end}", *ONE, *stored)[0]["url"]
    cli("cluster", "upgrade", f"to-{end}")
    if end == "newer":
        cli("clone", os.environ["OGV_URL"], work := ROOT / "work")
        cli("mv", "new", end, cwd=work), cli("land", "-m", "Move on", cwd=work)
    (conflict,) = cli("conflicts")["conflicts"]
    cli("decide", conflict["id"], "--keep", conflict["contenders"][0]["op"])
    paths = [file["path"] for file in cli("ls")["files"]]
    f"{end}/late" in paths or verdict(False, paths)
verdict(True)
