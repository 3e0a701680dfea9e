"""North is down while a file lands and a key is revoked. Then all start, and the volumes of east and west are late.
Wrong: they vouch for north's old state. The file is `not_found`, its token gets the final `foreign_token`, a backup succeeds
without it, or the revoked key lands a file.
Right: each of these has the acknowledged work, or fails retryably. CONTROL=1 leaves north running until the end."""

from storelab import *

c, late = Cluster(), ("east-1", "west-1")
ada, eve = c.client("ada"), c.key("eve")
ada.land(ogv.create("first", "text\n"), message="Start")
time.sleep(1)
CONTROL or c.kill("north-1")
token = ada.land(ogv.create("newest", "text\n"), message="Add").token
cli("key", "revoke", "eve", "--url", c.url())
time.sleep(1)
c.kill(*c.names)
for node in late:
    os.rename(c.data(node), ROOT / f"volume-{node}")
c.start(*c.names)
c.wait_ready() or verdict(True, "they do not serve")

ask = lambda *args, **how: run(*args, "--url", c.url(), "--timeout", "10", **how)
wrong, alarms = [], c.alarms()
for name, args in {"the file": (), "the file, with its token": ("--after", token)}.items():
    status, answer = ask("cat", "newest", *args)
    status in (0, 75) or wrong.append(f"{name}: {answer['error']['code']}")
if ask("bundle", "export", "backup")[0] == 0:
    copy = cluster_up("copy", *ONE, "--restore", ROOT / "backup")[0]["url"]
    run("cat", "newest", "--url", copy)[0] and wrong.append("a backup succeeded without the file")
put("of-eve/by-eve", "text\n")
ask("import", "of-eve", who="eve")[0] or wrong.append("the revoked key landed a file")
verdict(not wrong, wrong, "with alarms on", list(alarms))
