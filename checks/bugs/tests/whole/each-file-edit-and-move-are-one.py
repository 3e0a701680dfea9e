# Input: with each_file=True, Ada edits and moves one file. Bob has just changed the same line. Her held edit is then dropped.
# Wrong: the file's fate is `held`, yet it has moved, with Bob's text. The conflict shows no move, and the file stays moved after the drop.
# Right: "Each file applies or is held alone" (python.md): the file has all of her change or none. CONTROL=1 leaves out each_file.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"Old.java": "class Old {}\n"})
mine = repo.read("Old.java")
bob.latest()
assert not bob.land(bob.read("Old.java").replace("class", "final class"), message="Final").held
landed = repo.land(mine.replace("Old", "New"), mine.move("New.java"), message="Rename", each_file=not CONTROL)
assert [file.fate for file in landed.files] == ["held"]
while_held = tree(repo)
assert repo.decide(repo.conflict(landed.conflicts[0]), drop=True).saved
verdict(
    while_held == tree(repo) == {"Old.java": "final class Old {}\n"},
    "while held:",
    while_held,
    "after the drop:",
    tree(repo),
)
