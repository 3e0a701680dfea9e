# Input: Ada, who is no admin, grants and revokes 400 agents. That is imported into a restored copy of six nodes, with delays between regions.
# Right: one run imports all. CONTROL=1 has the admin revoke them.
from lab import *

old = cluster_up("old", *ONE)[0]["url"]
ada, admin = ogv.connect(old, key=new_key("ada", "--url", old)), ogv.connect(old)
cli("bundle", "export", "first", "--url", old)
for n in range(400):
    ada.new_key(ROOT / f"{n}.key", name=f"worker{n}")
    CONTROL and admin.latest()
    (admin if CONTROL else ada).revoke(f"worker{n}")
cli("bundle", "export", "second", "--url", old)
new = cluster_up("new", "--restore", ROOT / "first", "--nodes", "6", "--round-trips", "20,30,40")[0]["url"]
cli("cluster", "upgrade", "new")
status, answer = run("bundle", "import", "second", "--url", new)
verdict(not status, answer)
