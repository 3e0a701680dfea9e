"""Bob reads a file on a branch, and Ada deletes it there. He catches up, tries his edit with `dry_run`, and lands it.
Wrong: the dry run says `applied`, and the landing is held.
Right: a dry run "says what would happen" (python.md).
With CONTROL=1 they work on main.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n"})
name = "main" if CONTROL else ada.start_branch("work").name
hers, his = ada.on(name), agent(ada, "bob").on(name)
edit = his.read("f").replace("1", "one")
hers.land(hers.read("f").delete(), message="Unused")
time.sleep(3.1)  # So the delete stays.
his.latest()
foreseen, landed = (his.land(edit, message="Spell it", dry_run=dry) for dry in (True, False))
verdict(foreseen.held == landed.held, foreseen.files, landed.files)
