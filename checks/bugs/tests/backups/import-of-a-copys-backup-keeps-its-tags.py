"""A tag outlives a second import, as it does the first.

Two copies are restored from a first backup, and nobody writes to them or upgrades them. The original then gets an edit and a tag.
The first copy imports that, and reads the tag. The second copy imports a backup of the first.

Wrong: the tag is unreadable there for good, although that cluster had no operation outside it, and there is no other tag.
Right: it is read.
CONTROL=1 imports the original's backup into the second copy too.
"""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada = c.fill({"f": "old\n"})
cli("bundle", "export", "1.bundle")
ada.land(ada.read("f").write("new\n"), message="edit")
cli("tag", "v1"), cli("bundle", "export", "2.bundle")
Cluster(*ONE, "--restore", ROOT / "1.bundle", name="first").as_default()
cli("bundle", "import", "2.bundle"), cli("cat", "f", "--at", "v1"), cli("bundle", "export", "3.bundle")
Cluster(*ONE, "--restore", ROOT / "1.bundle", name="second").as_default()
cli("bundle", "import", "2.bundle" if CONTROL else "3.bundle")
status, answer = run("cat", "f", "--at", "v1")
verdict(not status and answer["text"] == "new\n", answer)
