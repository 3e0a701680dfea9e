# Known issue: If only part of your held edit of a file is dropped, you sync, and that part is then kept after all, your next `sync --merge` can double its lines. Delete one copy. [wrong answer]
# Bob's two lands of one file are held, and he merges them here. One is dropped, the other is kept, and he syncs.
# The drop is undone, all is kept, and he syncs and lands. With CONTROL=1, both are dropped at first.
from single import *

serve()
key("bob")
repo = ogv.connect()
text = lambda first, second: "".join(f"{line}\n" for line in f"1 2 {first} 3 4 5 6 7 8 {second} 9".split())
repo.land(ogv.create("f", text("", "")), message="Start")
w = clone("w", "--key", ROOT / "bob.key")
repo.land(repo.read("f").write(text("ada", "ada2")), message="First")
put(w / "f", text("bob", ""))
cli("land", "-m", "Second", cwd=w)
put(w / "f", text("bob", "bob2"))
cli("land", "-m", "Third", cwd=w)
cli("sync", "--merge", cwd=w)
put(w / "f", text("bob ada", "ada2 bob2"))


def conflict(word):
    repo.latest()
    found = repo.conflicts("f")
    return next(
        (
            it
            for it in found
            if any(side.text == f"{word}\n" for each in it.contenders for side in each.sides)
        ),
        None,
    ) or unset(found)


drop = repo.decide(conflict("bob"), drop=True)
repo.decide(conflict("bob2"), **{"drop" if CONTROL else "keep_all": True})
cli("sync", "--merge", cwd=w)
(w / "f").read_text() == text("bob ada", "ada2 bob2") or unset((w / "f").read_text())
repo.undo(drop.op)
repo.decide(conflict("bob"), keep_all=True)
cli("sync", "--merge", cwd=w)
run("land", "-m", "Second", cwd=w)
repo.latest()
got = repo.read("f").text.split()
verdict(got.count("bob") == got.count("ada") == 1, got)
