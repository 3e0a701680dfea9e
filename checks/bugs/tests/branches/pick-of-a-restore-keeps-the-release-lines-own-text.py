"""A release line fixes a line of a file, and main adds a feature to it. Both delete the file. Main undoes its delete,
and that undo is picked onto the release line.
Wrong: the file comes back with main's text: the fix is gone, and the feature, which nobody picked, is in the release.
Right: the picked change wrote no line, so the file is as the release line had it, or the pick is refused.
With CONTROL=1 the release line undoes its own delete."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n4\n5\n", "g": "g\n"})
main.tag("v1")
release = main.on(main.start_branch("release", from_tag="v1").name)
release.land(release.read("f").replace("1", "FIX"), message="Fix")
main.land(main.read("f").replace("5", "FEATURE"), message="Feature")
own, mains = [it.land(it.read("f").delete(), message="Delete") for it in (release, main)]
restore = main.undo(mains.op)
release.latest()
try:
    result = release.undo(own.op) if CONTROL else release.pick(restore.op)
except ogv.Error as error:
    verdict(True, error)
verdict(tree(release).get("f") == "FIX\n2\n3\n4\n5\n", tree(release), result.left, result.removed)
