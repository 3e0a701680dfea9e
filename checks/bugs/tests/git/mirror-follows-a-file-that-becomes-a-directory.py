"""Within one round of a mirror, a file is written and then gives way to a directory.
Wrong: the mirror says that a Git object is missing, and never gets past that. Right: it has both commits."""

from clusterlab import *

ada = Cluster(*ONE).as_default().client("ada")
ada.land(ogv.create("util", "old\n"), message="Add")
ada.land(ada.read("util").delete(), ogv.create("util/text", "new\n"), message="Split")
pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
said = spawn(OGV, "git", "export", ROOT / "m.git", "--follow", **pipes).stdout.readline()
verdict(said.startswith("Wrote 2 commits") and git("m.git", "show", "ogv:util/text") == "new", said)
