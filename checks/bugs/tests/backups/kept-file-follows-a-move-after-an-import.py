# Input: Bob's change, which adds a/new, is held. Ada then moves a to b. That history is imported into a restored copy, where Bob's change is kept.
# Right: the file is b/new. CONTROL=1 restores the later bundle instead.
from lab import *

old = cluster_up("old", *ONE)[0]["url"]
ada, bob = (ogv.connect(old, key=new_key(name, "--url", old)) for name in ("ada", "bob"))
bob.observe(ada.land(ogv.create("f", "old\n"), ogv.create("a/x", "x\n"), message="add").token)
cli("bundle", "export", "first", "--url", old)
stale = bob.read("f")
ada.land(ada.read("f").write("ada\n"), message="first")
held = bob.land(stale.write("bob\n"), ogv.create("a/new", "new\n"), message="stale")
held.held or unset("it was not held")
ada.latest()
ada.land(ogv.move_directory("a", "b"), message="move").held and unset("the move was held")
cli("bundle", "export", "second", "--url", old)
new = cluster_up("new", "--restore", ROOT / ("second" if CONTROL else "first"), *ONE)[0]["url"]
cli("cluster", "upgrade", "new")
cli("bundle", "import", "second", "--url", new)
kept = cli("decide", held.conflicts[0], "--keep", "bob", "--url", new)
paths = [it["path"] for it in cli("ls", "--url", new)["files"]]
verdict(paths == ["b/new", "b/x", "f"], paths, kept["left"])
