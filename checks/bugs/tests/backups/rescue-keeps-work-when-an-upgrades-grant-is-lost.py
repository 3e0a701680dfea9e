# Input: version 0.1 made the repository, and `cluster upgrade` gave the nodes their grant. Damage takes the pack with that grant and with the
# raise of the level. In later, sound packs a stale edit of Bob's is held, he lands new files, and Ada edits one. The admin runs `accept-loss --yes`.
# Without the fix: the held edit and all that follows it are given up, and nothing says which packs could not be read.
# Right: all of it is saved again, the stale edit is still held, and the damaged packs are listed. CONTROL=1 has the upgrade in a sound pack.
from rescue import *

unpack("copy-of-0.1-that-left-a-file")
server.env = os.environ | {"OGV_HOME": f"{ROOT}/stranger"}  # With an admin's key it would upgrade at once.
serve("ada", "bob")
upgrade = lambda: cli("cluster", "upgrade", server.dir)["granted"] or unset("no grant was made")

CONTROL and upgrade()
log = log_of(lambda: (CONTROL or upgrade(), land_unrelated()))
who("ada").land(ogv.create("g", "old\n"), message="add")
work_after_a_held_edit()
damage(log, 500 if CONTROL else 60)
for _ in range(2):
    status, answer = server.admin("accept-loss", "--yes")
    say(status, answer)
repo = who("ada")
now = repo.at(repo.latest())
tree = {it.path: it.text for it in now.checkout() if not it.path.endswith(".txt")}
want = {"g": "ada, landed\n", "new0": "bob\nada\n", "new1": "bob\n", "new2": "bob\n"}
is_listed = not status and not answer["given_up"] and len(answer.get("unreadable", [])) == 1
verdict(tree == want and [it.path for it in now.conflicts()] == ["g"] and is_listed, tree, answer)
