"""A merge adds `staging/backdoor` and a line of `src/app`. Another moves `staging` into the protected `src`. Bob then undoes the
first merge, on a branch.
Wrong: the undo takes back the line, leaves `src/staging/backdoor`, and reports nothing under `left`.
Right: it takes back all of the merge, or names what it leaves, or is refused.
With CONTROL=1 `src` is protected only after the move."""

from desk import *

ada = up()
create(ada, {"src/app": "app\n", "staging/lib": "lib\n"})
bob = ogv.connect(key=new_key("bob"))


def merge(name, edits):
    bob.start_branch(name)
    bob.on(name).land(*edits(bob.on(name)), message=name)
    ada.approve(name)
    return bob.submit(name)


CONTROL or cli("protect", "src")
bad = merge("bad", lambda it: [ogv.create("staging/backdoor", "open\n"), it.read("src/app").append("more\n")])
merge("promote", lambda it: [ogv.move_directory("staging", "src/staging")])
CONTROL and cli("protect", "src")

bob.start_branch("back")
status, said = run("undo", bad.op, "--branch", "back", who="bob")
files = tree(bob.on("back"))
verdict(status or said["left"] or "src/staging/backdoor" not in files, files, said)
