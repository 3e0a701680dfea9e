"""A clone has `push.gpgSign = if-asked`.
Wrong: it cannot push. Right: the push lands. CONTROL=1 leaves the setting out."""

from pushing import *

ada = start({"f": "f\n"})
bob = Clone("bob")
CONTROL or bob("config", "push.gpgSign", "if-asked")
bob.commit({"g": "g\n"})
said = bob.run("push")
verdict(said[0] == 0 and "g" in tree(ada), said)
