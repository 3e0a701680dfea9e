"""Bob works alone. On a branch he adds `notes` and renames `old` to `new`, and that is merged. With no sync, he moves `notes` to `old/notes` and lands on
the branch again, and then moves it on to `doc/notes` and lands.
Wrong: the last land is held, as "someone else changed the same lines", and the branch has a conflict.
Right: it lands.
With CONTROL=1 he syncs after the merge."""

from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"old/a": "a\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")


def move(*paths):
    cli("mv", *paths, cwd=work)
    return cli("land", "-m", "Move", "--branch", "tidy", cwd=work)


put(work / "notes", "notes\n")
move("old", "new")
cli("submit", "tidy")
CONTROL and cli("sync", cwd=work)
need(not move("notes", "old/notes")["held"], "the first move is held")
landed = move("old/notes", "doc/notes")
verdict(not landed["held"], landed["files"], list(tree(ada.on("tidy"))))
