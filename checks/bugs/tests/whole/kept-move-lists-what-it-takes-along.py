# Input: Bob's change moves `src` to `lib`, and is held. Ann adds `src/new`. Cy keeps Bob's change, whose conflict does not show her file.
# Right: a move that takes a file along lists it in its result (conflicts.md). CONTROL=1 has the move land with no decision.
from story import *

ann, bob, cy = start("ABC")
_, build = files(**{"src/a": "a", "build": "src"})
bob.repo.latest()
move = bob.repo.sign(ogv.move_directory("src", "lib"), build.write("lib\n"), message="Move")
if not CONTROL:
    ann.put(build, "tests")
    scene(bob.repo.send(move).held)
ann.land(ogv.create("src/new", "new\n"))
cy.repo.latest()
landed = bob.repo.send(move) if CONTROL else cy.repo.decide(cy.repo.conflicts()[0], keep="B")
verdict("src/new" in tree() or "lib/new" in [it.path for it in landed.left], landed.left)
