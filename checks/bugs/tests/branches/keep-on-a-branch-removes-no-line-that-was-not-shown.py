"""Al and Bob clash on a branch. Cy then rewrites Al's line. Bob, who has not run `ogv conflicts`, keeps his side.
Wrong: Cy's line is removed, though nothing has shown it to Bob.
Right: `ogv decide` refuses "if it would remove a third author's lines" (conflicts.md).
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n"})
name = "main" if CONTROL else main.start_branch("b").name
ada, al, bob = [it.on(name) for it in (main, agent(main, "al"), agent(main, "bob"))]
for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
cy = agent(main, "cy").on(name)
cy.land(cy.read("f").replace("AL", "CY"), message="Rewrite")
said = run("decide", conflict.id, "--keep", "bob", "--branch", name, who="bob")
verdict("CY" in tree(ada)["f"], tree(ada), said)
