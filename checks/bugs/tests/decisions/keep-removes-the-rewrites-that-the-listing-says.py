"""Agents bump neighbouring dependencies in a manifest and its lock file. Bob's bump of `b` is held by Cy's of `c`. Dan then bumps `d`.
Wrong: the listing says of Dan's bump "rewrote this since; keeping a held edit would replace it", and the keep leaves it.
Right: the listing and the keep agree. With CONTROL=1 Dan bumps `c` again.
"""

from desk import *

ada = up()
paths = ("manifest", "lock")
create(ada, {path: "".join(f"{name}>=1\n" for name in "abcdefg") for path in paths})
bob, cy, dan = (agent(ada, name) for name in ("bob", "cy", "dan"))
bump = lambda who, old, new: [who.read(path).replace(old, new) for path in paths]
late = bump(bob, "b>=1", "b>=2")
cy.land(*bump(cy, "c>=1", "c>=2"), message="Bump c")
held = bob.land(*late, message="Bump b")
need(held.held, "Bob's bump is not held")
dan.latest()
his = "c>=3" if CONTROL else "d>=3"
dan.land(*bump(dan, "c>=2" if CONTROL else "d>=1", his), message="Bump")

listing = execute("conflicts").stdout
warned = "dan" in listing and "keeping a held edit would replace it" in listing
cli("decide", cli("conflicts")["conflicts"][0]["id"], "--keep", "bob")
files = tree(ada)
verdict(warned == (his not in files["manifest"]), f"warned: {warned}", files, listing)
