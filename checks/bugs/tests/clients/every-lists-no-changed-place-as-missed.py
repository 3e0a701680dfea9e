# Input: one author, no rival: `file.replace("@test\n", "@slow\n@test\n", every=True)`, which keeps the old line and adds one above it.
# Wrong: both places are changed, but `left` says of each that it "has the text too, and landed after the file was read".
# Right: `left` is empty. It lists only places that were missed (python.md), and an agent that acts on it adds each line twice.
from desk import *

repo = up()
create(repo, {"tests.py": "@test\ndef a(): pass\n@test\ndef b(): pass\n"})
new = "@slow\n@check\n" if CONTROL else "@slow\n@test\n"
landed = repo.land(repo.read("tests.py").replace("@test\n", new, every=True), message="Mark them slow")
assert tree(repo)["tests.py"].count(new) == 2
verdict(not landed.left, landed.left)
