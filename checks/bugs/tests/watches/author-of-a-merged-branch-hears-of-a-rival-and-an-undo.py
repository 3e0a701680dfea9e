"""Ada submits Bob's branch, which has two works. Cy's stale delete of one file is held. Ada then undoes the other file's work,
and the merge of a second branch of his.
Wrong: Bob's watch and his `status` say nothing of these. Right: they tell him, as for his edits of main."""

from desk import *

ada = up()
create(ada, {name: numbers(5) for name in ("contested", "work", "merge")})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
stale, ops = cy.read("contested"), {}
for name, paths in ("one", ["contested", "work"]), ("two", ["merge"]):
    bob.start_branch(name)
    for path in paths:
        ops[path] = bob.on(name).land(bob.on(name).read(path).replace("<2>", "bob"), message="Fix").op
    merge = ada.submit(name)
cli("clone", os.environ["OGV_URL"], ROOT / "copy", who="bob")
put("copy/own", "x\n"), cli("land", "-m", "Own", cwd=ROOT / "copy")
need(cy.land(stale.delete(), message="Delete").held, "Cy's delete is not held")
cli("undo", ops["work"]), cli("undo", merge.op), bob.latest()

notices = [(it.op, it.happened) for update in bob.watch(mine=True, after=merge.token, timeout=0) for it in update.notices]
said = execute("status", cwd=ROOT / "copy").stdout
verdict((ops["contested"], "contested") in notices and all(f" {path}" in said for path in ops), notices, said)
