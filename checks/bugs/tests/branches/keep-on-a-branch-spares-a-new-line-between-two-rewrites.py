"""On a branch, Al rewrites two adjacent lines, and Bob's rewrite of both is held. Ada adds a line between Al's two, and keeps Bob's side.
Wrong: her line leaves the branch, and is in no conflict. Right: it stays. With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
create(main, {"f": "1\n2\n3\n4\n"})
name, ada, al, bob = three_authors(main)
for who, edit in [(al, al.read("f").write("1\na2\na3\n4\n")), (bob, bob.read("f").write("1\nb2\nb3\n4\n"))]:
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
ada.land(ada.read("f").write("1\na2\nc\na3\n4\n"), message="Edit")
ada.decide(ada.conflict(ada.conflicts()[0].id), keep="bob")
words = tree(ada)["f"].split()
verdict(sorted(words) == ["1", "4", "b2", "b3", "c"], words)
