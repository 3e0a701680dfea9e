"""A push names a tag with an accent in `-o from=`, which Git quotes.
Wrong: it is refused. Right: the line starts. CONTROL=1 has no accent."""

from pushing import *

TAG = "ete-1" if CONTROL else "été-1"
ada = start({"f": "f\n"})
cli("tag", TAG), export("--tags")
bob = Clone("bob")
bob("switch", "-qc", "stable", TAG), bob.commit({"f": "fixed\n"})
said = bob.run("push", "-o", f"from={TAG}", "origin", "stable")
verdict(said[0] == 0 and tree(ada.on("stable")) == {"f": "fixed\n"}, said)
