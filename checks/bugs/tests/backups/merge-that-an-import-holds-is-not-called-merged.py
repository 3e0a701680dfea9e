"""A copy is restored from a backup. In the original, three branches are merged, each of two files. In the copy, Bob changes one file of
each, together with another. An import of the original's bundle holds the merges whole. One is then kept, and one dropped.
Wrong: all three branches are called merged, though main has the work of one. Right: they are held, merged and closed."""

from rescue import *

serve("ada", "bob")
ada, names = who("ada"), ("waits", "kept", "dropped")
ada.land(*(ogv.create(f"{name}/{path}", "old\n") for name in names for path in "ab"), message="Start")
cli("bundle", "export", "1.bundle")
for name in names:
    ada.start_branch(name, message=name)
    work = ada.on(name)
    work.land(work.read(f"{name}/a").write("ada\n"), ogv.create(f"{name}/new", "ada\n"), message=name)
    cli("submit", name)
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
bob = who("bob")
for name in names:
    bob.land(*(bob.read(f"{name}/{path}").write("bob\n") for path in "ab"), message="Together")
len(cli("bundle", "import", "2.bundle")["held"]) == 3 or unset("the merges are not held")
for name, choice in ("kept", "--keep=admin"), ("dropped", "--drop"):
    cli("decide", cli("conflicts", f"{name}/a")["conflicts"][0]["id"], choice)
got = [(cli("branch", name)["status"], cli("cat", f"{name}/a")["text"]) for name in names]
verdict(got == [("held", "bob\n"), ("merged", "ada\n"), ("closed", "bob\n")], got)
