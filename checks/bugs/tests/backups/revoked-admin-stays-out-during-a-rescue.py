# Input: an unrelated pack is lost to damage. In a later, sound pack the admin Olga was revoked. The admin runs `accept-loss --yes` once, and Olga keeps trying `accept-loss --reopen`.
# Without the fix: Olga gets in, reads, and revokes the real admin. Right: she is refused throughout. CONTROL=1 revokes her before the pack that is lost.
from rescue import *

serve("ada")
as_olga = ("--key", f"{ROOT}/olga.key", "--timeout", "1")
cli("key", "new", f"{ROOT}/olga.key", "--name", "olga", "--admin")
who("ada").land(ogv.create("a", "text\n"), message="add")
CONTROL and cli("key", "revoke", "olga")
log = log_of(land_unrelated)
ada = who("ada")
for n in range(3000):
    ada.land(ogv.create(f"work/{n}", "x\n"), message="other work")
CONTROL or cli("key", "revoke", "olga")
damage(log)
until(lambda: "revoked_key" in str(run("cat", "a", *as_olga)), 60) or unset("she was not shut out before")
did, ended = [], threading.Event()


def keep_trying():
    while not ended.is_set() and not did:
        if not run("cluster", "accept-loss", "--reopen", *as_olga)[0]:
            did.extend(["reopened", run("cat", "a", *as_olga), run("key", "revoke", "admin", *as_olga)])


(thread := threading.Thread(target=keep_trying, daemon=True)).start()
answer = server.admin("accept-loss", "--yes")
ended.set(), thread.join(30)
verdict(not did, "Olga:", did, "The admin:", answer, "and again:", server.admin("accept-loss", "--yes"))
