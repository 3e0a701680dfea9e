# Input: the founder grants a second admin, in a pack that is later lost, and in a sound pack revokes their own key. The second admin accepts the loss.
# Without the fix: nobody is an admin afterwards. Right: one of the two is, and the command lists the revocation that it has given up.
from rescue import *

serve("ada")
log = log_of(lambda: (new_key("second", "--admin"), land_unrelated()))
cli("key", "revoke", "admin")
let_views_commit(server.dir)
server.kill()
flip(log, 120)
server.start()
accept = lambda *how: run("cluster", "accept-loss", server.dir, *how, who="second")
until(lambda: "from_pack" in str(accept()), 30) or unset("no loss was listed")
accepted = accept("--yes")
grants = [
    run("key", "new", ROOT / f"{who}-2.key", "--name", f"new-{who}", who=who) for who in (None, "second")
]
verdict(any(not status for status, _ in grants) and "Revokes key" in str(accepted), accepted, *grants)
