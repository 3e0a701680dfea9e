"""Bob's edit on a branch is held against Al's, which has moved a line into its place. In a second file, Al's has moved Bob's
block away. Ada keeps Bob's side in both.
Wrong: the first file loses the moved line, which both sides had. The second has the block twice, and no result says so.
Right: "A line that was only moved is not lost", and the result names one that is doubled (conflicts.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name, ada, al, bob = three_authors(main)
wrong = []
for path, moved in [("in", "1 2 8 3 4 5 6 7 9"), ("out", "1 5 6 7 8 9 2 3 4")]:
    create(main, {path: text("1 2 3 4 5 6 7 8 9")})
    al.latest(), bob.latest()
    wanted = text("1 2 BOB 3 4 5 6 7 8 9")
    for who, edit in [(al, al.read(path).write(text(moved))), (bob, bob.read(path).write(wanted))]:
        who.latest()
        who.land(edit, message="Edit")
    ada.latest()
    [conflict] = ada.conflicts(path)
    with contextlib.suppress(ogv.Error):
        if not ada.decide(conflict, keep="bob").left and tree(ada)[path] != wanted:
            wrong.append(tree(ada)[path].split())
verdict(not wrong, wrong)
