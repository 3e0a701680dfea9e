"""On a branch, Al adds a file and edits another. Bob deletes both, and the branch is merged. Ada undoes Bob's work on main.
Wrong: the undo succeeds with nothing `left`, but the new file is empty, and the other lacks Al's edit.
Right: both are as they were before the delete (branches.md, "Just that work"), or the undo is refused.
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"old": "1\n2\n3\n"})
name = "main" if CONTROL else main.start_branch("b").name
al, bob = agent(main, "al").on(name), agent(main, "bob").on(name)
al.land(ogv.create("new", "a\nb\n"), al.read("old").replace("2", "two"), message="Write")
bob.latest()
delete = bob.land(bob.read("new").delete(), bob.read("old").delete(), message="Delete")
main.latest()
CONTROL or main.submit(name)
try:
    undo = main.undo(delete.op)
except ogv.Error as error:
    verdict(tree(main) == {}, error)
verdict(tree(main) == {"new": "a\nb\n", "old": "1\ntwo\n3\n"}, tree(main), undo.left)
