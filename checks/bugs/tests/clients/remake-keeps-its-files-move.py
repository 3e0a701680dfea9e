# Input: one change edits `a` and moves it to `b`. Bob has changed that line, so `remake` gives a new edit of its lines.
# Wrong: the change lands, and the file is still `a`.
# Right: it is at `b`, or the change is held.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"a": "old\n"})
file = repo.read("a")
bob.latest()
bob.land(bob.read("a").write("bob\n"), message="Bob")
edit = lambda file: file.write(file.text.upper())
landed = repo.land(edit(file), file.move("b"), message="Shout", remake=edit)
verdict(landed.held or tree(repo) == {"b": "BOB\n"}, tree(repo))
