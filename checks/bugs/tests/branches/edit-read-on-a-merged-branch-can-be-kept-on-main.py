"""A program changes a line of one of main's files on a branch, reads the file there, and submits the branch. Main now has that
very text. The program lands one more edit of the file as it has read it, on main, beside that line.
Wrong: it is saved and held as "malformed, so it can only be dropped". No side shows its line, and it cannot be kept.
Right: it lands, can be kept, or is refused as it is for a new file (branches.md). CONTROL=1 reads the file again on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n"})
work = main.on(main.start_branch("b").name)
work.land(work.read("f").replace("2", "two"), message="First")
file = work.read("f")
main.submit("b")
try:
    main.land((main.read("f") if CONTROL else file).replace("two\n", "two\nmore\n"), message="Second")
except ogv.Error as refusal:
    verdict(not main.conflicts(), refusal)
for conflict in main.conflicts():
    try:
        main.decide(conflict, keep=next(it.edit for it in conflict.contenders if not it.in_tree))
    except ogv.Error as error:
        verdict(False, error)
verdict(tree(main) == {"f": "1\ntwo\nmore\n3\n"}, tree(main))
