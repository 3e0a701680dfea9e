"""A working copy is on a branch, in a restored cluster. A bundle brings that branch's merge, which is held and then dropped.
Wrong: the branch is `closed`, but `sync` takes it for merged, and removes its work from the files.
Right: they stay, as for any closed branch. `CONTROL=1` closes the branch instead of importing its merge."""

from rescue import *

serve("ada", "bob")
ada, w = who("ada"), ROOT / "w"
ada.land(*(ogv.create(path, "old\n") for path in "ab"), message="Start")
ada.start_branch("work", message="Work")
work = ada.on("work")
work.land(work.read("a").write("ada\n"), ogv.create("new", "ada\n"), message="Work")
cli("bundle", "export", "1.bundle"), cli("submit", "work"), cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
cli("clone", server.url, w, "--branch", "work", who="ada")
bob = who("bob")
bob.land(*(bob.read(path).write("bob\n") for path in "ab"), message="Together")
if CONTROL:
    who("ada").close_branch("work")
else:
    cli("bundle", "import", "2.bundle")["held"] or unset("the merge is not held")
    cli("decide", cli("conflicts", "a")["conflicts"][0]["id"], "--drop")
cli("branch", "work")["status"] == "closed" or unset("the branch is not closed")
said = run("sync", cwd=w)
verdict((w / "a").read_text() == "ada\n" and (w / "new").exists(), said)
