"""Ada takes a token, Bob changes `src/lib`, and Ada lands with `if_unchanged=token, within=["src/*"]`.
Wrong: the pattern is taken for a path that does not exist, so the condition guards nothing, and the change lands in silence.
Right: the condition fails, or the pattern is refused. CONTROL=1: `within=["src"]`."""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = (c.client(name) for name in ("ada", "bob"))
ada.land(ogv.create("src/lib", "old\n"), message="Start")
token = ada.latest()
bob.latest()
bob.land(bob.read("src/lib").write("new\n"), message="Change")
try:
    said = ada.land(
        ogv.create("src/user", "uses old\n"),
        message="Use",
        if_unchanged=token,
        within=["src" if CONTROL else "src/*"],
    )
except (ogv.Error, ValueError) as error:
    said = repr(error)
ada.latest()
verdict("src/user" not in tree(ada), said, list(tree(ada)))
