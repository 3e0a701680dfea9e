"""A working copy and a program are on the branch `fix`, which is merged. Bob starts his own `fix`. They submit, close or review theirs.
Right: all of that is refused, and Bob's stays open. After a switch, the copy can submit it."""

from desk import *

ada = up()
bob, old = agent(ada, "bob"), ada.on(ada.start_branch("fix").name)
create(old, {"done": "done\n"})
cli("clone", os.environ["OGV_URL"], "copy"), cli("switch", "fix", cwd=ROOT / "copy")
old.submit("fix")
bob.latest()
create(bob.on(bob.start_branch("fix").name), {"half": "unfinished\n"})

said = [execute(*args, cwd=ROOT / "copy").stderr for args in (["submit"], ["submit", "fix"], ["close", "fix"])]
for act in (old.approve, old.submit, old.close_branch):
    try:
        said.append(str(act("fix")))
    except ogv.Error as error:
        said.append(str(error))
if not all("has ended" in it for it in said):
    verdict(False, said)
cli("switch", "fix", cwd=ROOT / "copy"), cli("submit", cwd=ROOT / "copy")
verdict("half" in tree(ada))
