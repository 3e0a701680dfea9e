"""Bea wrote `src/backdoor`. `src` is then protected, and a reviewed merge deletes that file. Bea's agent undoes the merge on a
branch, and Bea approves it.
Wrong: her approval counts, so her lines are back in `src` with no second person.
Right: "If their agent brings those into the rule's paths, by a pick, a move or an undo, the person counts as an author" (branches.md).
With CONTROL=1 the merge removes the file's lines, and not the file."""

from desk import *

ada = up()
bea, bob = (ogv.connect(key=new_key(name)) for name in ("bea", "bob"))
helper = agent(bea, "helper")
create(bea, {"src/backdoor": "allow bea\n"})
cli("protect", "src")

bob.start_branch("remove")
file = bob.on("remove").read("src/backdoor")
bob.on("remove").land(file.write("") if CONTROL else file.delete(), message="Remove the back door")
ada.approve("remove")
merge = bob.submit("remove")

helper.start_branch("back")
helper.on("back").undo(merge.op)
need(tree(helper.on("back")) == {"src/backdoor": "allow bea\n"}, "the undo has not restored it")
run("approve", "back", who="bea")
status, said = run("submit", "back", who="bea")
verdict(not tree(ada).get("src/backdoor"), "submit gave", status, tree(ada))
