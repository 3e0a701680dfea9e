# Input: Ada's change to `g` and `h` is in a backup, and is then lost. The admin accepts the loss. Bob changes `g` and `i`. The admin imports the backup and runs `accept-loss --yes`, as the manual says.
# Without the fix: one of the two changes stays half in the tree. Right: each is there whole, or held whole. CONTROL=1 has Bob work after the import.
from rescue import *

serve("ada")


def ada_works():
    ada = who("ada")
    ada.land(*(ada.read(path).append(f"ada {os.urandom(500).hex()}\n") for path in "gh"), message="ada")


def bob_works():
    bob = who("bob")
    bob.land(*(bob.read(path).append("bob\n") for path in "gi"), message="bob").held and unset("it was held")
    time.sleep(3)


def tree():
    repo = who("ada")
    return {it.path: [line[:3] for line in it.text.splitlines()] for it in repo.at(repo.latest()).checkout()}


def are_whole():
    now = tree()
    return ("ada" in now["g"]) == ("ada" in now["h"]) and ("bob" in now["g"]) == ("bob" in now["i"])


cli("key", "new", f"{ROOT}/bob.key", "--name", "bob")
who("ada").land(*(ogv.create(path, "old\n") for path in "ghi"), message="add")
log = log_of(ada_works)
cli("bundle", "export", "backup")
damage(log)
server.admin("accept-loss", "--yes")[0] and unset("the loss was not accepted")
CONTROL or bob_works()
cli("bundle", "import", "backup")
server.admin("accept-loss", "--yes")
CONTROL and bob_works()
verdict(until(are_whole, 25), tree(), [it.kind for it in who("ada").conflicts()])
