# Input: Ann signs a move of `src` to `app`, and never sends it. Later she signs `src/new`. Bob moves `src` to `lib`, and she sends her file.
# Right: it follows Bob's move, or is held (conflicts.md). CONTROL=1 leaves out the unsent move.
from story import *

ann, bob = start("AB")
files(**{"src/a": "a", "src/b": "b"})
ann.repo.latest()
if not CONTROL:
    ann.repo.sign(ogv.move_directory("src", "app"), message="Never sent")
new = ann.repo.sign(ogv.create("src/new", "new\n"), message="Add")
bob.land(ogv.move_directory("src", "lib"))
landed = ann.repo.send(new)
verdict("src/new" not in tree(), landed.held, landed.left)
