# Input: the pack with the nodes' own grant is lost to damage. In a later, sound pack one stale edit of Bob's is held. Bob then lands three
# unrelated new files, and Ada edits one. The admin runs `accept-loss --yes`, twice.
# Without the fix: all of that landed work is given up, although none of it needs anything that was lost.
# Right: it is saved again. CONTROL=1 has the grant in a sound pack.
from rescue import *

log = start_with_own_grant("fg")
work_after_a_held_edit()
lose(log)
repo = who("ada")
tree = {it.path: it.text for it in repo.at(repo.latest()).checkout()}
verdict(tree.get("new0") == "bob\nada\n" and "new2" in tree and tree["g"] == "ada, landed\n", tree)
