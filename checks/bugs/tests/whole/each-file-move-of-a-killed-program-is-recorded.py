"""Input: Ada moves a directory with `each_file`. She is killed once it is saved, before she hears that. Bob, who has not seen the move, adds a file there.
Happens: it lands in the old directory. Right: it follows, or is held. CONTROL=1: she is not killed."""

from clusterlab import *

MOVER = """
import sys, ogv
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
repo.latest()
move = repo.sign(ogv.move_directory("src", "lib"), message="move", each_file=True)
print(flush=True)
repo.send(move)
"""
c = Cluster("--nodes", "3", "--round-trips", "400,400,400")
bob = c.fill({"src/a": "a\n", "src/b": "b\n"})
new = bob.sign(ogv.create("src/new", "new\n"), message="add")
watcher = c.client("watcher", "west-1")
ada = c.program(MOVER, "ada")
until(lambda: watcher.find("lib/a"), 30, 0.005) or unset("the move did not land")
CONTROL or ada.kill()
ada.wait()
bob.latest()
bob.send(new)
verdict(until(lambda: "src/new" not in tree(bob), 5), tree(bob), listed(bob))
