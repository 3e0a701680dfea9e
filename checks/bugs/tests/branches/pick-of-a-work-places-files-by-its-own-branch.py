"""A branch moves src to legacy, and then starts a new src. Ada picks both works onto a release line, in their order.
Wrong: the new file is in legacy there, and the result does not say so. Right: the two branches have the same tree.
With CONTROL=1 the two changes are on main."""

from desk import *

main = up()
create(main, {"src/a": "a\n", "src/b": "b\n"})
main.tag("v1")
line = main.on(main.start_branch("release", from_tag="v1").name)
work = main if CONTROL else main.on(main.start_branch("b").name)
for edit in [ogv.move_directory("src", "legacy"), ogv.create("src/new", "new\n", anew=True)]:
    picked = line.pick(work.land(edit, message="Rewrite").op)
verdict(tree(line) == tree(work), tree(line), picked.left)
