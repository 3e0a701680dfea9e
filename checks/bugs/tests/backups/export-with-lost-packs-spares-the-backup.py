# Input: one node. Work lands, a key is revoked, and a backup is taken. The node is killed, one bit of a recent pack flips on its disk, and it is started. The next backup runs.
# Without the fix: the node raises "no holder has saved pack N; restore from a backup". But `bundle export` exits 0 and replaces that backup with one that lacks the work. `verify` and `tag` exit 0, writes are taken, and the revoked key reads again.
# Right: while acknowledged work is missing, an export, `verify` and `tag` fail retryably, and writes are refused.
import glob

from clusterlab import *

c = Cluster(*ONE)
at = ("--url", c.url(), "--timeout", "4")
c.import_files({"a": "0\n"})
ada, eve = c.client("ada"), c.key("eve")
for n in range(1, 31):
    ada.land(ada.read("a").write(f"{n}\n"), message=os.urandom(100).hex())
cli("key", "revoke", "eve", *at)
cli("bundle", "export", "backup.bundle", *at)
good = cli("replay", "backup.bundle")["operations"]
c.kill("east-1")
if not CONTROL:
    [log] = glob.glob(f"{c.data('east-1')}/packs/*.log")
    with open(log, "r+b") as file:
        data = file.read().rstrip(b"\0")
        file.seek(len(data) // 2)
        file.write(bytes([data[len(data) // 2] ^ 1]))
c.up()
time.sleep(8)
state = c.status()["east-1"]
print(state["health"], state["alarms"])
statuses = {
    name: run(*command, *at)[0]
    for name, command in {
        "export": ("bundle", "export", "backup.bundle"),
        "verify": ("verify",),
        "tag": ("tag", "v1"),
        "revoked key's read": ("cat", "a", "--key", eve),
    }.items()
}
kept = cli("replay", "backup.bundle")["operations"]
verdict(
    kept == good,
    f"the backup had {good} operations, and now has {kept}; exit statuses: {statuses}; the file had '30', and reads {c.cat('a')!r}",
)
