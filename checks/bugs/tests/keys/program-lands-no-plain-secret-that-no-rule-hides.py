"""A Python client lands a new `.env` with a made-up password, in a tree with no `.gitignore`.
Wrong: it is saved for good, though a plain `ogv land` skips it, and working-copies.md gives programs "the same guard".
Right: it is refused unless the call opts in. CONTROL=1: a `.gitignore` hides it."""

from clusterlab import *

ada = Cluster(*ONE).as_default().client("ada")
ada.land(ogv.create(".gitignore" if CONTROL else "readme", ".env\n"), message="Start")
try:
    said = ada.land(ogv.create(".env", "PASSWORD=made-up\n"), message="Settings")
except (ogv.Error, ValueError) as error:
    said = repr(error)
verdict(".env" not in tree(ada), said, list(tree(ada)))
