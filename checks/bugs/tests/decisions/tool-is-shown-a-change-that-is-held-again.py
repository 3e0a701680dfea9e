# Input: a change to two files is held and kept, and that decision is undone. A tool that keeps both sides then decides it.
# Right: the change's lines are in both files. Without the fix, the tool's base had them, so they were dropped.
from desk import *

repo = up()
create(repo, {"f": numbers(5), "g": numbers(5)})
bob = agent(repo, "bob")
stale = bob.read_many(["f", "g"])
repo.land(repo.read("f").splice(2, 3, "ada\n"), message="First")
bob.land(*(file.splice(3, 3, "bob\n") for file in stale), message="Second").held or unset("it landed")
repo.latest()
repo.undo(repo.decide(repo.conflicts()[0], keep_all=True).op)
tool = 'git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
cli("decide", repo.conflicts()[0].id, "--tool", tool)
got = tree(repo)
verdict([text.count("bob") for text in got.values()] == [1, 1] and "ada" in got["f"], got)
