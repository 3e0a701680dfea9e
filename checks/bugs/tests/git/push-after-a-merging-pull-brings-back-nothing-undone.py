"""Ada undoes Bob's push. He pulls with a merge, which keeps his line, and pushes another file.
Wrong: the line is on main again, in silence. Right: it stays undone, and the refusal's hint gets his file there. CONTROL=1 pulls
with `--rebase`."""

import re

from pushing import *

GOOD = numbers(5) + "verify_tls = true\n"
ada = start({"settings": GOOD})
bob = Clone("bob")
bob.commit({"settings": GOOD.replace("true", "false")}, message="Turn the check off"), bob.push("HEAD:main"), export()
ada.latest()
need(not ada.undo(ada.log(limit=1)[0].op).held and tree(ada)["settings"] == GOOD, "the undo did not land")
export()

bob("pull", "--rebase" if CONTROL else "--no-rebase", "origin", "main")
bob.commit({"README": "A shop\n"}, message="Add a README")
status, said = bob.run("push", "origin", "HEAD:main")
if status:
    for command in re.findall(r"`git ([^`]*)`", said):
        bob(*command.split())
    bob.push("HEAD:main")
verdict(tree(ada) == {"settings": GOOD, "README": "A shop\n"}, said, tree(ada))
