"""Al and Bob change one line on a branch. Cy signs an edit of Al's line. Ada adds a file, and keeps Bob's side.
Cy's edit is sent over two seconds after it was signed.
Wrong: it lands, and pushes Ada's confirmed decision into a conflict, so Bob's line is out of the tree.
Right: a late land "is refused if it would displace newer work" (branches.md).
With CONTROL=1 Ada writes Bob's text in a plain edit."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n"})
name = main.start_branch("b").name
ada, al, bob, cy = [it.on(name) for it in (main, *(agent(main, who) for who in ("al", "bob", "cy")))]
for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
    who.latest()
    who.land(edit, message="Edit")
cy.latest(), ada.latest()
late = cy.sign(cy.read("f").replace("AL", "CY"), message="Late")
time.sleep(2.5)
create(ada, {"g": "g\n"})
if CONTROL:
    ada.land(ada.read("f").replace("AL", "BOB"), message="Edit")
else:
    ada.decide(ada.conflicts()[0], keep="bob")
need(tree(ada)["f"] == "1\nBOB\n3\n", "Bob's side is not kept")
with contextlib.suppress(ogv.Error):
    cy.send(late)
verdict(tree(ada)["f"] == "1\nBOB\n3\n", tree(ada), ada.conflicts())
