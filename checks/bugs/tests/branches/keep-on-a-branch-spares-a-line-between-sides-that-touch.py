"""On a branch, Al's and Bob's edits only touch, and Bob's is held. Cy then adds a line where the two meet, or moves two
lines there. Ada keeps Bob's side.
Wrong: Cy's lines go with Al's. Those that he has only moved are then nowhere in the file.
Right: "lines that others have added beside them stay", and so does one that a third author has moved (conflicts.md).
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name = "main" if CONTROL else main.start_branch("b").name
ada, al, bob, cy = [it.on(name) for it in (main, *(agent(main, who) for who in ("al", "bob", "cy")))]
wrong = []
for path, als, bobs, cys, spared in [
    ("heads", "3 4 5", "BOB 1 2 3 4 5", "CY 3 4 5", "CY"),
    ("moves", "1 2 3 4 5 AL", "1 2 3 4 BOB", "1 4 5 2 3 AL", "2 3"),
]:
    create(main, {path: text("1 2 3 4 5")})
    al.latest(), bob.latest()
    for who, edit in [(al, al.read(path).write(text(als))), (bob, bob.read(path).write(text(bobs)))]:
        who.latest()
        who.land(edit, message="Edit")
    cy.latest()
    cy.land(cy.read(path).write(text(cys)), message="Between")
    ada.latest()
    [conflict] = ada.conflicts(path)
    with contextlib.suppress(ogv.Error):
        result = ada.decide(conflict, keep="bob")
        if text(spared) not in tree(ada)[path]:
            wrong.append((path, tree(ada)[path].split(), [(it.author, it.lines) for it in result.removed]))
verdict(not wrong, wrong)
