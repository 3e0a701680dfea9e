# Input: a copy is restored from a backup, and both clusters work on. Their changes to several files clash over a line, a path and a deleted file, some older and some
# newer, and others are built on those. The first cluster's next backup is imported into the copy, twice.
# Without the fix: changes are half in the tree. Right: the copy's own are whole, the imported ones that clash are held whole, and the rest are in the tree.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({path: "old\n" for path in "abcdefghijklmn"})
ada = c.client("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
bob = copy.client("bob")
append = lambda who, word, paths: [who.read(path).append(word + "\n") for path in paths]
ada.land(*append(ada, "older", "ab"), message="older")
ada.land(*append(ada, "on-older", "bc"), message="built on it")
ada.land(*append(ada, "on-that", "cd"), message="built on that")
ada.land(ogv.create("new", "path\n"), *append(ada, "path", "e"), message="path")
ada.land(ada.read("f").delete(), *append(ada, "delete", "g"), message="delete")
bob.land(*append(bob, "own", "afhi"), ogv.create("new", "own\n"), message="own")
ada.land(*append(ada, "newer", "ij"), message="newer")
ada.land(*append(ada, "apart", "mn"), message="apart")
wanted = copy.tree() | dict.fromkeys("mn", "old\napart\n")
cli("bundle", "export", "2.bundle", "--url", c.url())
held = [len(cli("bundle", "import", "2.bundle", "--url", copy.url()).get("held", [])) for _ in range(2)]
kinds = [kind for kind, _ in copy.conflicts()]
verdict(copy.tree() == wanted and held == [6, 0] and kinds == ["held_change"] * 6, copy.tree(), held, kinds)
