"""Al and Bob clash on a branch. Cy then rewrites Al's line. Bob, who has not run `ogv conflicts`, keeps his side.
Wrong: Cy's line is removed, though nothing has shown it to Bob.
Right: `ogv decide` refuses "if it would remove a third author's lines" (conflicts.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
name, ada, al, conflict = clash(main)
cy = agent(main, "cy").on(name)
cy.land(cy.read("f").replace("AL", "CY"), message="Rewrite")
said = run("decide", conflict.id, "--keep", "bob", "--branch", name, who="bob")
verdict("CY" in tree(ada)["f"], tree(ada), said)
