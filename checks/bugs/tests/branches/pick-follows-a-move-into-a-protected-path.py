"""After a tag, `pay` moves into the protected `src`, and then into the protected `core`. A fix edits one of its files, deletes one and
adds one. It is picked onto the tag's release line.
Wrong: the pick is refused, or leaves something out. Right: all of it is made in `pay`. With CONTROL=1 nothing is protected."""

from desk import *

ada = up()
create(ada, {"pay/card": numbers(5), "pay/backdoor": "open\n", "pay/cash": "cash\n"})
cli("tag", "v1")
for path in () if CONTROL else ("src", "core"):
    cli("protect", path, "--approvals", 0)


def merge(name, edits):
    ada.start_branch(name)
    ada.on(name).land(*edits(ada.on(name)), message=name)
    return ada.submit(name)


def mend(it):
    card, door = it.read("core/pay/card"), it.read("core/pay/backdoor")
    return card.replace("<2>", "fixed"), door.delete(), ogv.create("core/pay/check", "check\n")


merge("first", lambda it: [ogv.move_directory("pay", "src/pay")])
merge("second", lambda it: [ogv.move_directory("src/pay", "core/pay")])
fix = merge("fix", mend)
cli("branch", "release", "--from", "v1")
said = run("pick", fix.op, "--branch", "release")
files = tree(ada.on("release"))
verdict(files == {path.removeprefix("core/"): text for path, text in tree(ada).items()}, said, files)
