# Input: Bob's rename of a to b is held, as Ada has made a file b. He runs `ogv sync --merge` and `ogv land`, and takes nothing back.
# Without the fix: exit 0, "withdrawn, as you took it back"; the rename is in no tree, conflict or file. Right: it stays held, or the land asks, as for a held delete.
# CONTROL=1: Ada's file has another name.
from single import *

serve()
key("bob")
fill({"a": numbers(9)})
w = clone("w", "--key", ROOT / "bob.key")
repo = ogv.connect()
repo.land(ogv.create("c" if CONTROL else "b", "ada\n"), message="Add")
cli("mv", "a", "b", cwd=w)
cli("land", "-m", "Rename", cwd=w)
cli("sync", "--merge", cwd=w)
done = run("land", "-m", "Rename", cwd=w)
repo.latest()
verdict(
    "a" not in [f.path for f in repo.checkout()] or repo.conflicts(),
    done.returncode,
    done.stdout + done.stderr,
)
