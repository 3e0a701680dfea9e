"""Al and Bob change one line on a branch. Cy then adds a line below Al's, and in a second file removes two lines below it.
Ada keeps Bob's side in both.
Wrong: Cy's line goes, and the lines that he removed are back. No result names those.
Right: only the rival's lines go, and "lines that others have added beside them stay" (conflicts.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name, ada, al, bob = three_authors(main)
cy, wrong = agent(main, "cy").on(name), []
for path, later in [("adds", "1 AL CY 3 4 5"), ("removes", "1 AL 5")]:
    create(main, {path: text("1 2 3 4 5")})
    al.latest(), bob.latest()
    for who, edit in [(al, al.read(path).replace("2", "AL")), (bob, bob.read(path).replace("2", "BOB"))]:
        who.latest()
        who.land(edit, message="Edit")
    cy.latest()
    cy.land(cy.read(path).write(text(later)), message="Beside")
    ada.latest()
    [conflict] = ada.conflicts(path)
    with contextlib.suppress(ogv.Error):
        ada.decide(conflict, keep="bob")
        if tree(ada)[path] != text(later.replace("AL", "BOB")):
            wrong.append(tree(ada)[path].split())
verdict(not wrong, wrong)
