# Input: with each_file=True, Ada edits and moves one file, and edits another. Bob has just changed the same line of the first.
# Happens: the first file's fate is `held`, yet it has moved, with Bob's text.
# Right: "Each file applies or is held alone" (python.md): the first file has none of her change, and the other has all.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"Old.java": "class Old {}\n", "NEWS": "old\n"})
mine, news = repo.read("Old.java"), repo.read("NEWS")
bob.latest()
assert not bob.land(bob.read("Old.java").replace("class", "final class"), message="Final").held
edits = [mine.replace("Old", "New"), mine.move("New.java"), news.write("new\n")]
assert repo.land(*edits, message="Rename", each_file=True).held
verdict(tree(repo) == {"Old.java": "final class Old {}\n", "NEWS": "new\n"}, tree(repo))
