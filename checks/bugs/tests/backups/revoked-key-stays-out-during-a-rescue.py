# Input: an unrelated pack is lost to damage. In a later, sound pack an agent's key is revoked. That agent keeps trying. The admin runs `accept-loss --yes` once.
# Without the fix: the agent reads and lands an edit, which stays in the tree. Right: it is refused throughout. CONTROL=1 revokes it before the pack that is lost.
from rescue import *

serve("ada")
cli("key", "new", f"{ROOT}/rogue.key", "--name", "rogue", "--agent")
rogue = who("rogue")
rogue.land(ogv.create("r", "before\n"), message="while it was granted")
CONTROL and cli("key", "revoke", "rogue")
log = log_of(land_unrelated)
ada = who("ada")
for n in range(1500):
    ada.land(ogv.create(f"work/{n}", "x\n"), message="other work")
CONTROL or cli("key", "revoke", "rogue")
damage(log)
did, ended = [], threading.Event()


def keep_trying():
    while not ended.is_set():
        try:
            repo = who("rogue")
            did.append(f"read {repo.read('r').text!r}")
            landed = repo.land(repo.read("r").write("written after the revocation\n"), message="rogue")
            return did.append(f"landed {landed.op[:12]}, held: {landed.held}")
        except ogv.Error:
            time.sleep(0.01)


(thread := threading.Thread(target=keep_trying, daemon=True)).start()
time.sleep(2)
status, answer = server.admin("accept-loss", "--yes")
status and unset(answer)
ended.set(), thread.join(30)
is_revoked = [it["revoked"] for it in cli("key", "list")["keys"] if it["name"] == "rogue"]
verdict(
    not did and is_revoked == [True],
    did[-3:],
    f"revoked: {is_revoked}; the tree has {who('ada').read('r').text!r}",
    answer,
)
