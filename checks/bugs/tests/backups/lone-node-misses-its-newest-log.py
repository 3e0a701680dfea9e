# Input: `ogv serve` is restarted, acknowledges five changes, is backed up, and is killed within two seconds. Its newest pack log is then missing. The `.saved` note beside it, which counts the acknowledged packs, is still there.
# Without the fix: the node is `ready`, with no alarm and no log line. It acknowledges writes, and `bundle export` exits 0 and replaces the backup that had the work.
# Right: the note is read, so there is an alarm, as there is if the kill comes three seconds later. (That such an alarm does not stop exports is another bug.)
from storelab import *

server, backup = Served(), f"{ROOT}/backup.bundle"
server.start()
ogv.connect(server.url).land(ogv.create("old", "text\n"), message="old")
time.sleep(3)
server.kill()
older = server.log()
server.start()
repo, at = ogv.connect(server.url), ("--url", server.url, "--timeout", "4")
for n in range(5):
    repo.land(ogv.create(f"new{n}", "text\n"), message="new")
cli("bundle", "export", backup, *at)
time.sleep(3 if CONTROL else 0)
server.kill()
good = cli("replay", backup)["operations"]
[newest] = set(glob.glob(f"{os.path.dirname(older)}/*.log")) - {older}
os.path.exists(newest.replace(".log", ".saved")) or unset("there is no note")
os.remove(newest)
server.start()
time.sleep(8)
[node] = server.admin("status")[1]["nodes"]
export, kept = run("bundle", "export", backup, *at)[0], cli("replay", backup)["operations"]
write = run("tag", "v1", *at)[0]
verdict(
    node["alarms"],
    f"{node['health']}, with {len(node['alarms'])} alarms; the export exits {export}, and a write {write}; the backup had {good} operations, and now has {kept}",
)
