"""On a branch, Al moves a line. Bob removes it there, or in a second file moves it on. Ada undoes Al's work.
Wrong: the removed line is back, and the other is there twice. No result says so.
Right: "that one is left so" (conflicts.md), or the undo is refused, as "its lines have been changed since" (branches.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name, ada, al, bob = three_authors(main)
wrong = []
for path, later in [("removes", "1 3 4 5 6 7 8 9"), ("moves", "1 3 4 5 2 6 7 8 9")]:
    create(main, {path: text("1 2 3 4 5 6 7 8 9")})
    al.latest()
    move = al.land(al.read(path).write(text("1 3 4 5 6 7 8 2 9")), message="Move")
    bob.latest()
    bob.land(bob.read(path).write(text(later)), message="Later")
    ada.latest()
    with contextlib.suppress(ogv.Error):
        ada.undo(move.op)
    if tree(ada)[path] != text(later):
        wrong.append(tree(ada)[path].split())
verdict(not wrong, wrong)
