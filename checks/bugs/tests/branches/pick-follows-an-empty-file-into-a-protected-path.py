"""After a tag, one branch moves two empty files into the protected `src`, and on into the protected `core`.
Main then adds a line to one, and the tag's release line adds a line to the other. Each change is picked across.
Wrong: the picks are refused. Right: each line is in the same file on both sides. With CONTROL=1 nothing is protected."""

from desk import *

ada = up()
create(ada, {"one": "", "two": ""})
cli("tag", "v1")
for path in () if CONTROL else ("src", "core"):
    cli("protect", path, "--approvals", 0)
move, fix, forward = (ada.on(ada.start_branch(name).name) for name in ("move", "fix", "forward"))
for old, new in [("", "src/"), ("src/", "core/")]:
    move.land(*(move.read(old + name).move(new + name) for name in ("one", "two")), message="Move")
ada.submit("move")
fix.land(fix.read("core/one").append("1\n"), message="One")
release = ada.on(ada.start_branch("release", from_tag="v1").name)
works = {"release": ada.submit("fix"), "forward": release.land(release.read("two").append("2\n"), message="Two")}
said = [run("pick", work.op, "--branch", onto) for onto, work in works.items()]
got = [tree(release), tree(forward)]
verdict(got == [{f"{home}one": "1\n", f"{home}two": "2\n"} for home in ("", "core/")], said, got)
