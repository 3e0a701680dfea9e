"""Bob's edit on a branch is stuck. He runs `sync --merge`, merges the file by hand, and writes more in it. Ada closes the branch before he lands.
Wrong: the copy is trapped. `land` says to run `sync --merge`, that says to run `switch main`, and that says to land first. `land --branch` and `switch --new` are refused too.
The only way that any of them names is `sync --discard`, which throws away what he has written.
Right: one of these commands takes the copy off the closed branch, or saves the work, and his line is still in his files. `CONTROL=1` lets his edit fit, so that he merges nothing."""

# Known issue: If a branch is closed after `sync --merge` but before you land, your working copy cannot land or switch without discarding your edits. [crash or hang]

from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"limits": numbers(20)})
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")
put(work / "limits", numbers(20).replace("<9>" if CONTROL else "<3>", "BOB"))
cli("land", "-m", "Bob", "--branch", "fix", cwd=work)
ada.land(ada.read("limits").replace("<3>\n", "MAIN\n"), message="Main")
need(bool(cli("sync", "--merge", cwd=work)["merge"]) != CONTROL, "the edit is not as stuck as it should be")
merged = (work / "limits").read_text() if CONTROL else numbers(20).replace("<3>", "MAIN AND BOB")
put(work / "limits", merged + "AN HOUR OF WORK\n")
cli("close", "fix")

said = []
for command in (
    "land -m Merge",
    "sync --merge",
    "switch main",
    "switch main --merge",
    "land -m Merge --branch other",
    "switch another --new --merge",
):
    done = execute(*command.split(), cwd=work)
    said.append(f"\n$ ogv {command}\n{done.stdout}{done.stderr}".rstrip())
    if done.returncode == 0:
        verdict(any("AN HOUR OF WORK" in it.read_text() for it in work.glob("limits*")), *said)
verdict(False, *said)
