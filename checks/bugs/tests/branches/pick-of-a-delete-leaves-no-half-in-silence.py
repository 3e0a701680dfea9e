"""Main adds a file and its caller, which is picked onto a release line. Main renames the file, and then deletes it and its caller.
Ada picks that last change.
Wrong: the pick succeeds with nothing `left`, and the caller goes, but the file stays.
Right: the file goes too, or the pick is refused or says so (branches.md). With CONTROL=1 the file is not renamed."""

from desk import *

main = up()
create(main, {"app": "run\n"})
main.tag("v1")
line = main.on(main.start_branch("release", from_tag="v1").name)
line.pick(main.land(ogv.create("debug", "open\n"), main.read("app").append("debug\n"), message="Add").op)
path = "debug" if CONTROL else "backdoor"
CONTROL or main.land(main.read("debug").move(path), message="Rename")
remove = main.land(main.read(path).delete(), main.read("app").write("run\n"), message="Remove")
before = tree(line)
try:
    picked = line.pick(remove.op)
except ogv.Error as refusal:
    verdict(tree(line) == before, refusal)
verdict(tree(line) == {"app": "run\n"} or picked.left, tree(line), picked.left)
