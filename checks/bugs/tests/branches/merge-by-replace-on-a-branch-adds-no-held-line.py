"""On a branch, Al rewrites a line, and Bob's new line just below it is held. Ada merges the two with `replace`, in her own words.
Wrong: the file has her merge, and Bob's line as well.
Right: that "records your merge of the contested lines", and keeps only what held edits do elsewhere (python.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
create(main, {"f": "1\nc = open()\n3\n"})
name, ada, al, bob = three_authors(main)
for who, edit in [(al, al.read("f").replace("c =", "db =")), (bob, bob.read("f").replace("3\n", "c.charge()\n3\n"))]:
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
result = ada.decide(conflict, replace=("db = open()\n", "db = open()\ndb.charge()\n"))
verdict(tree(ada) == {"f": "1\ndb = open()\ndb.charge()\n3\n"}, tree(ada), result.left)
