# Input: Ada, who is no admin, grants an agent, in a pack that is later lost to damage. In sound packs she revokes it, five new people
# each land a file, and the admin revokes Eve. The admin runs `accept-loss --yes`.
# Without the fix: it stops at her revocation every time. Right: it ends, the files are there and Eve stays out.
from rescue import *


def hire():
    new_key("helper", "--agent", who="ada")
    who("helper").land(ogv.create("x", os.urandom(1000).hex()), message="lost")


serve("ada", "eve")
log = log_of(hire)
cli("key", "revoke", "helper", who="ada")
for name in ("bob", "cy", "di", "ed", "later"):
    ogv.connect(server.url, key=new_key(name)).land(ogv.create(name, "sound\n"), message="sound")
cli("key", "revoke", "eve")
damage(log, 120)
status, answer = run("cluster", "accept-loss", server.dir, "--yes")
later, eve = run("cat", "later", "--timeout", "10", who="ada"), run("ls", "--timeout", "10", who="eve")
verdict(not status and not later[0] and "revoked_key" in str(eve), answer, later, eve)
